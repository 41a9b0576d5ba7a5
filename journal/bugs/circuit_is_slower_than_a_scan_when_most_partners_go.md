# A circuit is ten times slower than a scan when most of an outer join's partners go

State: mended
Class: slow
Found by: `make speed`, on TPC-H

**How it shows.** `q13.filters` deletes three fifths of the orders under a left join from the customers. On one core 0.5 took 26 to 37 ms, and 0.6 takes 200 to 510, which is more than DuckDB's rerun. The first request, before there is a circuit, takes 48. `q13.joins` is slower than its rerun too.
The first three requests of `q21.values` take 200 to 310 ms, where in 0.5 only the first was slow.

**Cause.** By `EXPLAIN ANALYZE`, the groups take 430 ms, under the rule "partners joined". By reading, `matching` in `circuit/src/partners.rs` joins 890,000 changed partners to find the customers that they mark, and then all are computed again.

**Fix.** A node marks all its rows once its changed partners outnumber them, or cost more to search for than a run of all. Much of the time had another cause: each partner was looked for among the deleted by a binary search, and nearly all were then copied.
A query of the same shape and size went from 206 to 35 ms. TPC-H itself has not been timed again, and `q21.values` was not looked into. [The decision](../no-dearer-than-a-rerun.md) has the figures.

**Test.** `partners_that_outnumber_the_rows_are_not_searched_for` in the circuits' tests.

**Cost.** None is known.
