# A join inside a LATERAL subquery could not see the tables to the left

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** It failed with `42P01`, or took a column of that name from further out.

**Cause.** Hiding the left items of one `FROM` also hid those of the `FROM` around it.

**Fix.** Each `FROM` begins with a level of its own, where the hiding stops.

**Test.** `dialect/subqueries.sql`.

**Cost.** None.
