# Under grouping sets, a NULL in an `AND` of `HAVING` changed which subtotals were kept

State: mended
Class: wrong
Found by: random queries

**How it showed.** `… GROUP BY k, id, ROLLUP (k = 1 AND id = 1) HAVING k = 1 AND id = 1 OR id = 2 AND NULL` dropped subtotals that PostgreSQL keeps. Random conditions showed it in 7 of 2,500 queries.

**Cause.** Before PostgreSQL factors a condition, it makes a constant of each `AND` that has a NULL. `Planned::factored` did not, and so found a key of which nothing is left there. And a key that was factored away was overlooked in all of the conjunct, even under `IS NULL`.

**Fix.** `Planned::factored` drops such an `AND`. A key is overlooked only as an operand of an `AND` or an `OR`. Where all that is left is a key that is an `OR`, the query is refused, as others are whose key shows only once they are factored.

**Test.** `dialect/groupings.sql` and `golden/keys_that_only_look_alike.slt`.

**Cost.** That refusal.
