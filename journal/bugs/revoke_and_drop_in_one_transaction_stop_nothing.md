# A `REVOKE` stops neither a cursor nor an uncommitted write, if its transaction also drops the table

State: mended
Class: security
Found by: a tester (a model) of the mends of rights, logs and waves

**How it showed.** Sent as two messages, the same statements stopped both.

**Cause.** [The last rights](../last-rights.md) were those that had been committed.

**Fix.** A transaction remembers how it had left what it drops, and its commit merges those rights as any others.

**Test.** `revocations::work_on_a_dropped_table_is_judged_by_its_last_grants`.

**Cost.** Such a transaction gets `40001` if another has changed the same table's grants.
