# A capture with REFRESH EVERY '1 second' stays stale for good once a table that a foreign key joins to its own is written

State: mended
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** the schedule (session/src/upkeep.rs, `is_due`) looks only at `origin.tables`, while `stale` also goes by `origin.constraints.linked`.

**Fix.** [That of its twin](schedule_ignores_a_table_that_a_foreign_key_joins.md).

**Test.** `bugs/mended/schedule_ignores_a_table_that_a_foreign_key_joins.py`.

**Cost.** None.
