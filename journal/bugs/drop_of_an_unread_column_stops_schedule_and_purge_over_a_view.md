# Dropping an unread column stops the schedule and the purge of a capture over a view

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** Both got `55000`, though the view was unchanged.

**Cause.** A view that outlives a column is written out otherwise, and was taken for another.

**Fix.** It is also written out over the columns that were pinned, and either text may match.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.
