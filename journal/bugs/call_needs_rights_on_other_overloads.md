# A user who may call fee(integer) gets 42501, since she may not call fee(text)

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Writer::definitions_for` (crates/tables/src/write_out.rs) notes as `used` every overload with so many arguments, before the binder picks one.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). Among several overloads, one that the caller may not use or that cannot be written out gets only its heading and the error. The binder raises that if it picks the overload.

**Test.** `uses.rs` (`a_call_needs_nothing_of_the_overloads_that_it_does_not_mean`), and `random_rights.rs` beside PostgreSQL.

**Cost.** An overload that is allowed and not called still counts as used, so revoking it ends a statement that is running.
