# A slow CREATE OR REPLACE CAPTURE undoes an acknowledged REFRESH, for a table that the capture pins for a foreign key

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A scenario is then judged by the old rows again. Plan 2 gets a contract, and the capture is refreshed. Deleting that plan gets 23503, as in
PostgreSQL. Then a replacement that began earlier commits, and the same scenario is answered with a figure. If the query reads `contracts` itself, the
replacement starts again, and all is well.

**Cause.** `has_passed` in capture/src/commit.rs compares `origin.tables`, and not `origin.constraints.linked`.

**Fix.** `Origin::pinned` lists all versions that a capture stands for. Staleness, the schedule, the lag and the commit of a replacement go by it.

**Test.** `bugs/mended/replacement_takes_a_linked_table_back_past_a_refresh.py`.

**Cost.** None.
