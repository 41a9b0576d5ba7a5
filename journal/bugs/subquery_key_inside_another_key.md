# A key that holds another key's subquery was NULL in its own subtotals

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** With a subquery `D`, `ROLLUP (extract(year FROM D), D)` left the year out of the year's subtotal. Once [two mentions were one key](subquery_key_listed_twice.md), `S` was likewise taken for the key `S::varchar`.

**Cause.** Each mention binds a subquery anew, so a key that was given as text had no output column. The last key that was recognised in a column took it.

**Fix.** Such a key's output column is the first that is spelled like it.

**Test.** `golden/subquery_repeated_in_group_by.slt`.

**Cost.** A capture that was made of such a query before has to be refreshed. [Rarer forms still differ](key_that_is_shown_twice_has_other_subtotals.md).
