# A key with a subquery that two grouping sets list was NULL in one

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `GROUP BY GROUPING SETS (((SELECT name …), d), ((SELECT name …)))` gave the name in only one of the sets. So it did with `(1, d), (1)`.

**Cause.** Each mention binds the subquery anew, so the two were two keys.

**Fix.** A key that is spelled like an earlier one, or names the same output column, is that key.

**Test.** `golden/subquery_repeated_in_group_by.slt`.

**Cost.** A capture that was made of such a query before has to be refreshed.
