# A correlated subquery over groups, DISTINCT or a window failed on a row that matches no outer one

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `(SELECT sum(r) FROM (SELECT t_id, sum(10 / q) AS r FROM o GROUP BY t_id) w WHERE t_id >= t.id)` divided by zero for a key that no outer row asks for. So did one over a `DISTINCT`, a union or a window, and one whose key is computed and can fail.

**Cause.** Such a subquery is computed for a domain, and its correlation is tested in the join to that. The sieve went only to the domain. And a domain that could fail was taken for a subquery, and got a gate which computed all of the other side.

**Fix.** The sieved domain is now the sieve of what it is joined to (`algebra/src/sieve.rs`). Sieves pass unions, windows by their partitions, and joins to another copy of the domain. One key that can fail may be a sieve too, above all that drops rows.
Of 700 random statements that were aimed at this and at `subquery_in_from_fails_on_a_row_dropped_later`, 172 failed where PostgreSQL answers. For the 15 that still do, see `rare_subqueries_fail_on_unneeded_rows`. None gave other rows.

**Test.** `dialect/subqueries.sql`.

**Cost.** The second try reads the outer rows once more. Eleven of those 700 now answer where PostgreSQL fails, as we did: it computes the subquery for rows that the answer does not need, mostly to hash an `EXISTS`.
