# A key of grouping sets that is shown twice has other subtotals

State: open
Class: wrong
Found by: a tester of the fixes

**How it shows.** If a key has a subquery and the select list shows it twice, both columns are NULL in a set that lacks the key. PostgreSQL computes the second anew. If such a key is given by its number or alias, `grouping(…)` of its text gets `42803`. And for a float, `d + '2'` and `d + '2'::numeric` are two keys there and one here. A subquery that is listed in two spellings, such as `SELECT x` and `SELECT p.x`, is two keys here and one there.

**Cause.** We tell keys apart as they are bound, and PostgreSQL as they are parsed and planned.

**What was tried.** [A key that two sets list](subquery_key_listed_twice.md) was mended, and 540 generated forms compared with PostgreSQL. So was [a key inside another](subquery_key_inside_another_key.md). Of 2,325 more forms with one spelling, 924 were wrong before the two fixes and 208 are now, all of which show a key twice, or beside its cast. Three of those were right before. No fix for these was built, and none is shown to be impossible. The way round is to compute the key in a subquery in `FROM`.

**Test.** `bugs/open/wrong/key_that_is_shown_twice_has_other_subtotals.py`.
