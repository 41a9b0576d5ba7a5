# `REFRESH CAPTURE` crashes with `XX000`, every time, once a lake has lost the rows with a group's min or max

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** A capture has `min(day)` over a Delta table, whose oldest day is deleted. Each refresh gets `XX000`, and the capture stays stale.

**Cause.** `Editor::some_of` in `capture/src/build/incremental/editor.rs` seeks the new extreme in a few shards. A lake has none, and `Relation::numbered_files` asserts so.

**Fix.** None yet. Give each source of a refresh one placement that holds before and after. A lake has none.

**Way round.** Use `CREATE OR REPLACE CAPTURE`.

**Test.** `bugs/open/refused/refresh_crashes_when_a_lake_loses_an_extreme.py`.

**Cost.** None.
