# A capture over a view that `DROP COLUMN … CASCADE` has spared cannot be purged

State: mended
Class: refused
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** The view took the column by a `*` in a `WITH` query. `PURGE` got `WI004`.

**Cause.** `by_ids` refused every lost column that a `*` had taken.

**Fix.** It is written out as a view's lost column is, and the binder tells whether the result needs it.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.
