# A sweep's axis missed a column that was added since the capture

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to trace, questions, lakes and views

**How it showed.** The column was said not to exist. In a subquery, the outer query's column of that name was taken, which gave wrong points.

**Cause.** The pinned version took the table's place, whatever columns the axis read.

**Fix.** Each column that the text names, or takes by its place, must be in the pinned version. A newer one gets `42703`, with the hint to refresh.

**Test.** `questions::points_targets_and_questions_in_statements_see_the_tables_as_captured`.

**Cost.** It goes by words, so another table's column of that name is refused too.
