# Windows, grouping sets and ordered sets

## One new operator

Windows, `DISTINCT ON`, `FETCH … WITH TIES`, percentiles, `mode` and `string_agg` all need the rows of a group in order. Each operator
of the algebra has to be right in the optimiser, the stages, two executors, the provenance split and the envelope of `WHY NOT`, so
they share one: `Plan::Window`. An ordered-set aggregate is a window over its group, from which the aggregate above takes the value.
`ROLLUP`, `CUBE` and `GROUPING SETS` got no operator: the binder builds them from aggregates and joins. `generate_series` is `Plan::Series`.

The functions themselves are in `exact/src/window`, over rows that are sorted already, so both executors give the same digits.
The price is that one partition must fit in one node's memory, and that a percentile sorts where a selection would do.

## Ties

PostgreSQL numbers peers in the order in which they happen to come. A capture is evaluated in many ways and has to agree with
itself, so peers are put in the order of the columns that the query goes on to read. Rows that are tied still cannot be told apart.
The fuzzer found where this first went wrong: `DISTINCT ON` took its order from a window below it, which nobody had asked for.

`relaxed_sql` spells out the tie-breakers of `ORDER BY`, `DISTINCT ON`, windows and `string_agg`: see
[bugs/explanation_fails_on_rerun_with_tied_window.md](bugs/explanation_fails_on_rerun_with_tied_window.md).

## Orders that are inherited

`SELECT * FROM (… ORDER BY x) s LIMIT 2` is undefined by the standard, and people rely on it. Plans are bags, so the binder
carries the sort's columns up to the `LIMIT` and sorts there (`language/src/build/inherit/`). Through a join, only the left side's order was kept, until [runs](runs-of-rows.md) came.

## TPC-DS

`python -m tpcds ADDRESS` loads the data into a node and into a private PostgreSQL, and compares each query as a plain query, as a
capture and under scenarios. At scale 0.2 on one node (cc6af7f, and again ef059e7), all 99 agreed in all three ways. At that scale 84 of them have rows,
and a scenario changes the rows of 79.
