# `SERIALIZABLE` forgets the check of a write that a later write undid

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** A transaction deleted a parent's key, so learning that no child had it, and inserted it again. Another added a child, and both committed.

**Cause.** [What a check has read](serializable_forgets_what_a_constraint_has_read.md) counts only after a rollback, and the commit checks only the transaction's net change.

**Fix.** When a transaction writes to a table again, and has read that table's rows or leaves it fewer, all that its checks have read counts as read. Two plain
inserts still conflict with nothing.

**Test.** `transactions::a_serializable_transaction_has_read_what_decided_a_constraint_for_it` in `session`.

**Cost.** More `40001` under `SERIALIZABLE` for transactions that write one table twice.
