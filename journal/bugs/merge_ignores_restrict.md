# `MERGE` took away a key that `RESTRICT` protects

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** A `MERGE` renumbered, or deleted and replaced, a parent row that was in use. It committed, and the child belonged to another parent. PostgreSQL gives `23503`.

**Cause.** A statement of several edits was checked by the files that it had changed. Those show which keys are left, and not which row has them.

**Fix.** Each edit of such a statement is also checked for `RESTRICT`, against the children as the statement leaves them. That goes for a change in lots too. There the check at first [came before a `MERGE`'s insertions](merge_in_lots_ignores_restrict.md).

**Test.** `golden/constraints_at_their_edges.slt`. `constraints::restrict_holds_in_a_change_that_is_made_in_lots`.

**Cost.** Under `RESTRICT`, a query for each edit, and a second pass over the lots.
