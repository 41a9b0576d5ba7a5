# A capture seems current after a column is renamed into a remade view's `NATURAL JOIN`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** `stale` is false and its schedule goes on, though `REFRESH CAPTURE` changes its answer.

**Cause.** `has_its_views` compared texts and lists of ids, and so did not see that the view's text now joins on another column.

**Fix.** [It compares plans](../one-test-of-a-capture.md). That also finds a view that is made again after two columns have swapped their names.

**Test.** `golden/capture_stands_for_its_text.slt`.

**Cost.** Listing a capture over views writes them out. Where that gives another text than it has, it is bound twice.
