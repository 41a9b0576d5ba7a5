# REFRESH CAPTURE gives a user the new definition of a function whose right she has lost

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT price(1)` gets 42501. Her REFRESH succeeds, and her scenarios then compute the new formula at any value.

**Cause.** `by_names` (crates/capture/src/build/refresh.rs) calls `Transaction::write_out_views` (crates/tables/src/write_out.rs), which throws away the list of
what was used. Only the tables are checked.

**Fix.** None yet.

**Test.** `bugs/open/security/refresh_takes_a_revoked_definition.py`, which is expected to fail.
