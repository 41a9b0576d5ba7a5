# After a restore into another number of shards, a scheduled capture over a view never refreshes itself again, and `PURGE` fails on it

State: mended
Class: refused
Found by: a tester (a model) of the operator's tools

**How it showed.** A column had once been renamed, which the schedule had followed. After the restore its `refresh_error` says that the table "has been restructured under other views".

**Cause.** `to_be_placed_anew` in `tables/src/restored.rs` raises `restructured_in`, which `check_views_still_fit` takes for a dropped or retyped column.

**Fix.** A new placement keeps `restructured_in`. A cluster that has been restored already needs one `REFRESH CAPTURE`.

**Test.** `backups::a_purge_follows_a_renamed_column_after_a_restore_into_other_shards`.

**Cost.** None.
