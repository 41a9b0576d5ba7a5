# A scenario for `prices` changed a refreshed capture of `old_prices`

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** The capture was made between `RENAME prices TO old_prices` and `CREATE TABLE prices`. The scenario went on changing it after `REFRESH` and `CREATE OR REPLACE`, where a rerun of its query is unchanged.

**Cause.** With [an earlier fix](swapped_table_gives_the_baseline.md), a capture inherited the free names of any that it replaced.

**Fix.** Only `PURGE` and `ALTER CAPTURE` pass them on.

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** None. Until it is refreshed, the scenario does go on changing such a capture, as docs/sql.md says.
