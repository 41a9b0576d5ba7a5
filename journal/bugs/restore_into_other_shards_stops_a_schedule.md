# After a restore into another number of shards, a scheduled capture over a view never refreshes itself again, and `PURGE` fails on it

State: open
Class: refused
Found by: a tester (a model) of the operator's tools

**How it showed.** A column had once been renamed, which the schedule had followed. After the restore its `refresh_error` says that the table "has been restructured under other views".

**Cause.** `to_be_placed_anew` in `tables/src/restored.rs` raises `restructured_in`, which `check_views_still_fit` takes for a dropped or retyped column.

**Fix.** None yet. A new placement should not count as a change of columns.

**Way round.** Replace the capture, or restore into as many shards.

**Test.** `bugs/open/refused/restore_into_other_shards_stops_a_schedule.py`.

**Cost.** None.
