# A subquery in two spellings is another key of grouping sets than in PostgreSQL


State: open
Class: wrong
Found by: a tester of the fixes

**How it shows.** A subquery is a key, and is spelled otherwise in the select list, as `SELECT x` and `SELECT p.x`. Or it is listed twice, with different aliases inside. Another column is then NULL in the subtotals than in PostgreSQL. And `grouping(…)` of a key's subquery can get `42803`.

**Cause.** We tell subqueries apart by their text, and PostgreSQL as they are parsed and planned.

**What was tried.** [A key that two sets list](subquery_key_listed_twice.md) and [a key inside another](subquery_key_inside_another_key.md) were mended. Three more forms that had wrong subtotals now get `0A000`, as do captures that were made of them (`golden/key_that_is_shown_twice.slt`):

- a key with a subquery that the select list shows twice, if a set lacks it;
- `d + '2'` listed beside `d + '2'::numeric`, also for a numeric `d`;
- a subquery that `GROUP BY` lists twice as text, with and without a table's name before a column.

The last compares the texts of the items of `GROUP BY`. When it was run against PostgreSQL, it missed a spelling that stands only in the select list, a key that is given by its number, and different aliases. Those need subqueries to be compared by meaning, which was not built. The way round is to compute the key in a subquery in `FROM`.

**Test.** `bugs/open/wrong/key_that_is_shown_twice_has_other_subtotals.py`.

**Cost.** Of a tester's 2,115 queries with such keys, the refusals took the place of 148 wrong answers and of 65 right ones, and 65 are still wrong. A stored capture with such a key gets `WI001`, and a view `0A000`.
