# A refresh crashed once a lake had lost a group's least value

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** `REFRESH CAPTURE` got `XX000` each time, after the oldest day was deleted from a Delta table under a capture with `min(day)`.

**Cause.** `Editor::some_of` looked for the extreme in the files of a few shards. A lake has no such files. `Stack::if_local` knew that, and it did not.

**Fix.** Both ask `Editor::local_distribution`, for which a lake has no placement. The groups in doubt are summed again.

**Test.** `refresh::an_extreme_that_a_lake_has_lost_is_found_again`.

**Cost.** None.
