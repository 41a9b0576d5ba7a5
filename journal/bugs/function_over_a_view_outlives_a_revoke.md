# After a REVOKE, a user still reads every column of the table, through a function and a view of her own beside a view that she was granted

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT ann.top()` gets 42501, and `SELECT ann.top() FROM staff` gives a pay that was written after the REVOKE.

**Cause.** `Writer::item_for` (crates/tables/src/write_out.rs) notes what a function's body names, but not what the views there read. Those tables are left to
`Check::the_rest` (crates/session/src/access/needs.rs), which passes over a name for the whole statement once any other view lends it.

**Fix.** None yet.

**Test.** `bugs/open/security/function_over_a_view_outlives_a_revoke.py`, which is expected to fail.
