# After a REVOKE on a view, its former reader still gets its rows, by asking a question over a temporary view of hers that reads it

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** She gets the formula that was written after the REVOKE.

**Cause.** `Lookup::over_tables` (crates/session/src/names.rs) checks the views that a question names, and not those inside them.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). The loop over a question's own mentions is gone. All that a question comes to use is noted when it is first written out.

**Test.** `random_rights.rs` (`a_statement_is_allowed_just_if_each_of_its_uses_is`), with questions one and two deep.

**Cost.** None.
