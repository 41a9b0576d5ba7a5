# `PURGE` still stops at a dropped column that only a `*` took, after an earlier change of columns

State: open
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** It gets `WI004`, and the capture keeps the deleted row until it is refreshed.

**Cause.** `by_ids` (`capture/src/build/refresh.rs`) takes a column for needed if the stored text has its name. That text has the lists that were put in for the `*`.

**Fix.** [The first](purge_stops_at_a_view_that_cascade_spares.md) covers only a table's first change. No other was tried.

**Test.** `bugs/open/refused/purge_still_stops_at_a_column_that_only_a_star_took.py`.

**Cost.** None.
