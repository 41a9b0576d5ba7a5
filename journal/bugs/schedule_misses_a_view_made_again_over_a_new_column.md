# A schedule goes on with a view's former meaning, once that is made again over a new column

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** A view with `DISTINCT *` was replaced by the same words after `ADD COLUMN`. The scheduled refreshes kept the old columns, and were listed as current.

**Cause.** The view came to the same text, which passed for the same view. That made one wrong refresh, and every later one too once [the views were recorded](second_change_of_columns_stops_a_purge_over_a_view.md).

**Fix.** The same text is no proof if it takes columns unnamed from a table that has a new one. The schedule then stops. A purge goes on with the capture's own query.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.
