# A second change of a table's columns stops the `PURGE` of a capture over its view

State: mended
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** After `ADD COLUMN`, `PURGE` and `DROP COLUMN`, the next `PURGE` gets `WI004`, and the capture keeps the deleted row.

**Cause.** By reading, the first purge pins the table anew, but keeps the old `over_tables`, to which `check_views_still_fit` holds the views.

**Fix.** Every capture records its views' queries and the ids that those use (`Origin::views`), as one with a schedule did. A purge and a schedule now ask the same function, `has_its_views`.
An older capture gets the record at its next refresh or purge, if its text still shows that the views are the same.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** A capture's entry has its views' texts once more.
