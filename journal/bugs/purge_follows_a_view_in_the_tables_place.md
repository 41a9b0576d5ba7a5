# `PURGE` turned a capture to a view that had taken its table's name

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** After `ALTER TABLE t RENAME TO raw; CREATE VIEW t AS SELECT price * 100 …`, a purge changed a capture of `t` from 3 to 300. So it did if a view was made again with its old text, after a rename had given a name in it to another column.

**Cause.** [The views were compared](purge_follows_a_renamed_view.md) only for a capture that had some, and by their texts alone.

**Fix.** A view in a table's place must be a plain `SELECT *` of that table. Other views are compared with the columns that they know of their inputs, to which more may have been added.

**Test.** `a_purge_follows_no_view_that_gives_a_name_another_meaning` in `crates/session/tests/it/versions.rs`.

**Cost.** `WI004` until the capture is refreshed, also if the view in a table's place lists all its columns, or if a view was made again after a harmless rename or drop of a column.
