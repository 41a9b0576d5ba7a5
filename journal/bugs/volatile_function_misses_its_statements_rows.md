# A `VOLATILE` function misses the rows that its statement has changed

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** `INSERT … VALUES (next_id()), (next_id())` stored 11 twice, where PostgreSQL stores 11 and 12. So it was in scenarios and in `RETURNING`. It was never released.

**Cause.** Volatility was thought not to matter, since no body writes. But such a body takes a new snapshot at each call.

**Fix.** The binder refuses to read the changed table inside such a function, unless the statement only inserts one listed row. To follow PostgreSQL would take a write for each row, in an order that depends on its plan.

**Test.** `golden/volatile_function_beside_a_change.slt`.

**Cost.** A function that reads the changed table must say `STABLE`, also where it would make no difference.
