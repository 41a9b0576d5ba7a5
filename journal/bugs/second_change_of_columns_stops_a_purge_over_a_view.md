# A second change of a table's columns stops the `PURGE` of a capture over its view

State: open
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** After `ADD COLUMN`, `PURGE` and `DROP COLUMN`, the next `PURGE` gets `WI004`, and the capture keeps the deleted row.

**Cause.** By reading, the first purge pins the table anew, but keeps the old `over_tables`, to which `check_views_still_fit` holds the views.

**Fix.** None was tried.

**Test.** `bugs/open/refused/second_change_of_columns_stops_a_purge_over_a_view.py`.

**Cost.** None.
