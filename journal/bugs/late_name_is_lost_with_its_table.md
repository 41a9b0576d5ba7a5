# A named scenario gave the baseline once a table that had taken its name was dropped

State: mended
Class: wrong
Found by: a developer, while mending its kin

**How it showed.** `s` doubled `prices`, and `c` was captured over `next_prices`. After `DROP TABLE prices; ALTER TABLE next_prices RENAME TO prices`, `s.c` gave 20. After one more `DROP TABLE prices` it gave 10, without a notice.

**Cause.** Only the table's own entry had the name that it took after both the capture and the scenario were made.

**Fix.** The drop records it in the scenarios that change the table by that name (`note_drop` in `capture/src/scenarios.rs`).

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** Such a drop also writes those scenarios' entries, so it conflicts with a statement that replaces one at the same time.
