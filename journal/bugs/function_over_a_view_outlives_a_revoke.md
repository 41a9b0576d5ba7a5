# After a REVOKE, a user still reads every column of the table, through a function and a view of her own beside a view that she was granted

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT ann.top()` gets 42501, and `SELECT ann.top() FROM staff` gives a pay that was written after the REVOKE.

**Cause.** `Writer::item_for` (crates/tables/src/write_out.rs) notes what a function's body names, but not what the views there read. Those tables are left to
`Check::the_rest` (crates/session/src/access/needs.rs), which passes over a name for the whole statement once any other view lends it.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). Each use inside a function is the caller's, at any depth. A name is exempt only if all its mentions were lent.

**Test.** `random_rights.rs` (`a_statement_is_allowed_just_if_each_of_its_uses_is`), which reads each object beside another.

**Cost.** One more parse of a statement to which something is lent.
