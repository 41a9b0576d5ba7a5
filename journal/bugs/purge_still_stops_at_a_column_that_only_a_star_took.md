# `PURGE` still stops at a dropped column that only a `*` took, after an earlier change of columns

State: mended
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** It gets `WI004`, and the capture keeps the deleted row until it is refreshed.

**Cause.** `by_ids` (`capture/src/build/refresh.rs`) takes a column for needed if the stored text has its name. That text has the lists that were put in for the `*`.

**Fix.** Only the binder decides, whatever names the text has. Wherever the table is read, the lost column keeps its name, so that this cannot pass to a query further out.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.
