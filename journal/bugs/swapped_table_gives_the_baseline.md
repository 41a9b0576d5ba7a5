# After a table was reloaded by a swap of names, a named scenario gave the baseline

State: mended
Class: wrong
Found by: a tester of the main job

**How it showed.** `s` doubled `prices`, and `s.c` gave 20. After `ALTER TABLE prices RENAME TO prices_old; CREATE TABLE prices …` it gave 10, without a notice, until the old table was dropped or `c` refreshed.
A scenario that was made for the table's new name gave 10 once that table was dropped. Both break P13.

**Cause.** A capture gave up the name that it had captured a table by as soon as another had it. And of a dropped table it knew only the names from before the capture.

**Fix.** For a named scenario the captured name holds, unless the scenario was made after the table had lost it. A named scenario also records the tables that had its names,
by which a capture knows a dropped one (`is_claimed` in `capture/src/ask/renamed.rs`). If another statement of the question uses the name for the other table, the error is `42P09`.

The first fix held only the captured name. Now any holds by which the scenario could change the capture, which notes the former names that were free when it was made.
If the name has passed to another table of the same capture the error is `42P09`, and if a column's has, `42702`.
That fix also let a scenario pass to a table that an earlier version had renamed before it was made. An older scenario now gets `42P09` there, which was checked by hand on a folder of 0.2.2.

A statement that is written in the question itself means the table of today, and has a notice if that changes nothing.

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** Optional fields in every entry. For a name that a table took later, see [`late_name_is_lost_with_its_table`](late_name_is_lost_with_its_table.md).
