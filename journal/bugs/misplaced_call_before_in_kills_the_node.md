# An aggregate or a window function in the wrong place before IN killed the node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `SELECT sum(x) IN (SELECT …) FROM t GROUP BY 1`.

**Cause.** The checks did not look at the left side of `IN`, which is kept with its subquery.

**Fix.** They take all columns that are read, inside subqueries too.

**Test.** `dialect/subqueries.sql`.

**Cost.** None.
