# A capture seems current after a column is renamed into a remade view's `NATURAL JOIN`

State: open
Class: wrong
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** `stale` is false and its schedule goes on, though `REFRESH CAPTURE` changes its answer.

**Cause.** `has_its_views` (`capture/src/build/schedule.rs`) does not see that the view's text now joins on another column.

**Fix.** None was tried. Send `REFRESH CAPTURE` after making such a view again.

**Test.** `bugs/open/wrong/view_made_again_after_a_rename_keeps_a_schedule_on_the_old_join.py`.

**Cost.** None.
