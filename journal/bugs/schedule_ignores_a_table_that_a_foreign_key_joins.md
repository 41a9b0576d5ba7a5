# A capture with REFRESH EVERY stays stale for good after a write to a table that it pins for a foreign key, and judges scenarios by that table's old rows

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** With a schedule of one second, `stale` is still true after 20 s, and there is no `refresh_error`. Deleting a plan that has since got a
contract is answered, where PostgreSQL gives 23503, and deleting one whose last contract has gone gets 23503.

**Cause.** `refresh_if_due` in session/src/upkeep.rs looks at `origin.tables`, and watches their names. The listing's `stale` also looks at
`origin.constraints.linked`.

**Fix.** `Origin::pinned` lists all versions that a capture stands for. Staleness, the schedule, the lag and the commit of a replacement go by it.

**Test.** `bugs/mended/schedule_ignores_a_table_that_a_foreign_key_joins.py`.

**Cost.** A scheduled capture is refreshed after writes to those tables too.
