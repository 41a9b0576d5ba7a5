# `SERIALIZABLE` missed a change of the constraints that it had read

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Two transactions each saw in `pg_constraint` that the other table had its key, dropped their own, and both committed.

**Cause.** A table's definition was compared by its columns alone.

**Fix.** Its constraints are compared too.

**Test.** `transactions::a_serializable_transaction_has_read_what_decided_a_constraint_for_it` in `session`.

**Cost.** A serializable writer that has looked a table up gets `40001` if that gains or loses a constraint, or a child.
