# The upgrade from 0.6 stops the schedule of a capture over a view of to_jsonb(t), if a column of t was renamed before the capture was made

State: open
Class: refused
Found by: a tester of the fixes of binding (a model)

**How it showed.** Nobody has changed the view, yet each refresh fails with "a view that it reads has changed". The capture has no `reason`, which is what
CHANGELOG.md tells the operator to look for. With the program before b54fca19 the schedule goes on, and so does that of a capture made by the new one after a
later rename. Control: no rename.

**Cause.** `has_its_views` (crates/capture/src/meaning.rs) compares 0.6's text, with the former key, to the view's row of today. `with_rows_narrowed_to` undoes
only added columns.

**Fix.** None yet.

**Test.** `bugs/long/refused/upgrade_stops_the_schedule_of_a_capture_of_a_views_whole_row.py`, which is expected to fail.
