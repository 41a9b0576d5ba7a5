# After a REVOKE on a view, its former reader still gets its rows, by asking a question over a temporary view of hers that reads it

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** She gets the formula that was written after the REVOKE.

**Cause.** `Lookup::over_tables` (crates/session/src/names.rs) checks the views that a question names, and not those inside them.

**Fix.** None yet.

**Test.** `bugs/open/security/question_reads_a_revoked_inner_view.py`, which is expected to fail.
