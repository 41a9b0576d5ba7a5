# A circuit is ten times slower than a scan when most of an outer join's partners go

State: open
Class: slow
Found by: `make speed`, on TPC-H

**How it shows.** `q13.filters` deletes three fifths of the orders under a left join from the customers. On one core 0.5 took 26 to 37 ms, and 0.6 takes 200 to 510, which is more than DuckDB's rerun. The first request, before there is a circuit, takes 48. `q13.joins` is slower than its rerun too.
The first three requests of `q21.values` take 200 to 310 ms, where in 0.5 only the first was slow.

**Cause.** By `EXPLAIN ANALYZE`, the groups take 430 ms, under the rule "partners joined". By reading, `matching` in `circuit/src/partners.rs` joins 890,000 changed partners to find the customers that they mark, and then all are computed again.

**Fix.** None has been tried. A node should give up on marks once its changed partners outnumber its own rows.

**Way round.** `SET circuits = off` for such a scenario.

**Test.** None in `make test`. `python -m speed run --only q13.filters q21.values` shows it.
