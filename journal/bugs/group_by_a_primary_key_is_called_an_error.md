# `GROUP BY` a primary key gets `42803` for the table's other columns

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** `SELECT p.id, p.name, sum(secs) … GROUP BY p.id` was called faulty. PostgreSQL answers it.

**Cause.** The binder knew of no keys.

**Fix.** It is refused as unsupported (`0A000`), with a hint, and the manual lists it. To answer it takes more: a view would have to keep the key from being dropped, and a capture, which is bound again from tables that have no keys, would have to record it.

**Test.** `golden/group_by_a_primary_key.slt`.

**Cost.** The query is still refused.
