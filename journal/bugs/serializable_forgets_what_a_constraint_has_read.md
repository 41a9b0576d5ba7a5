# `SERIALIZABLE` forgot the rows that a constraint had read

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** One transaction learnt by `WHAT IF (DELETE FROM plans …)` that no contract held a plan back, and listed it as retired. Another saw it not retired, and added a contract. Both committed.

**Cause.** Only the tables that a statement names counted as read. A constraint finds others by their ids.

**Fix.** A scenario's check notes each table of today that it depends on. A write's check notes them apart, and they count as read once a rollback undoes the write, whether that had failed or not. To count them at once would have made any two serializable inserts under a key conflict, though the commit checks those again.

**Test.** `transactions::a_serializable_transaction_has_read_what_decided_a_constraint_for_it` in `session`.

**Cost.** More `40001` for transactions that roll back to a savepoint. A write that a later one undoes was [forgotten for longer](serializable_forgets_the_check_of_a_write_that_another_undid.md).
