# Plain queries: the scan, the joins and the cores

An outside review found the median TPC-DS query 3.9 times slower than DuckDB, a lookup as slow as a scan, and a join or a
`DISTINCT` that did not fit in memory an error. The aim was 1.5 times DuckDB reading the same Parquet, on one core and on 32.

## The result

`python -m speed plain --cores N [--tpcds FOLDER]` at 76250e2, on an idle virtual machine of 32 cores (AMD EPYC), against DuckDB 2.0.1.
Scale 1; each query's least wall time of three; three runs of it all. Every answer was DuckDB's. Times as multiples of DuckDB's:

| | Median | Geometric mean | Worst query |
|---|---|---|---|
| TPC-H, one core | 1.07, 1.07, 1.03 | 1.03 to 1.05 | 1.7 (15) |
| TPC-H, 32 cores | 0.77, 0.75, 0.73 | 0.75 to 0.78 | 1.6 (17) |
| TPC-DS, all 99, one core | 1.23, 1.23, 1.22 | 1.27 to 1.28 | 4.4 (75) |
| TPC-DS, all 99, 32 cores | 0.68, 0.69, 0.67 | 0.78 | 3.8 (22) |

7c01512 was not run on that machine. Any other figure here is CPU time on one core of a machine at load 30 to 110, the least of two or three runs.
Differences under 20% are noise.

## What was slow

Against DuckDB 1.5.5, 7c01512's median was 1.06 on TPC-H and 1.56 on the 78 TPC-DS queries that it could run, so there was less
to gain in the middle than I had been led to expect. The tail was the trouble: eight queries were 4 to 7.4 times slower.

| Cause | Now |
|---|---|
| Every shard's run read and joined the replicated tables anew: eight times on a lone node. | One run takes all of a node's shards, on all its cores, unless it builds tables on sharded rows and the replicated inputs are small. The term executor had that rule already. |
| Only a capture's joins were lookups, because the dataflow read their small sides first. | The executor reads every right side first, and then chooses (below). |
| Every column of every row was decoded. | DataFusion's scan, with row groups skipped and a row filter. |
| A `numeric(7,2)` was 16 bytes, in Parquet and between operators. | Up to 18 digits it is a `Decimal64`, which our vectors use without a copy. |
| A stage that ran once had one core. | Aggregates run in two steps, and sorts are merged. |

| TPC-DS query | 4 | 7 | 21 | 27 | 39 | 75 | 84 | 85 | 88 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7c01512, ms | 4,114 | 424 | 185 | 1,331 | 397 | 1,845 | 421 | 731 | 655 |
| After, ms | 1,384 | 214 | 25 | 501 | 136 | 1,043 | 45 | 81 | 700 |

Some got worse: query 6 from 86 to 157 ms, 61 from 271 to 319, and TPC-H's 12 from 125 to 253. Reads were also being checked
block by block by then, and copying and hashing is 10 to 20% of a scan's profile. I did not separate the two causes.

## Lowering is part of running

DataFusion plans first and runs afterwards, and passes a join's keys to its scan through a dynamic filter. That filter would
compare values, which only `exact` may do. And what makes our star joins quick is that whatever reads only a dimension is
computed on the dimension, which needs its rows while the plan is lowered. So lowering is asynchronous: a join runs its right side,
looks at it, and only then lowers its left. Its real size chooses between a lookup, DataFusion's hash join and its sort-merge join.
No estimate can therefore make a join fail.

A grace hash join over our own spill files was the other way to spill. It was not built: one heavy key would have needed a
third method. The sort-merge join had three surprises, all found within seconds by the random plans once the thresholds could
be shrunk. It hands its filter the left side's columns first, whatever order it is told. It may test a row that has no partner. And
it cannot compare a `Decimal64` or an interval.

`DISTINCT` aggregates kept a set of pairs that could be neither split nor merged. They are now two ordinary aggregates, and the set is gone.

## Skipping

One test, `Expr::bounds`, decides for files and for row groups. DataFusion's own pruning understands only its own expressions. A
condition on the distribution key also picks the shards. 15 million calls, `SELECT * … WHERE`:

| | `call_id = 7000001` | `customer_id = 4711` (one shard of 8) | a condition that skips nothing |
|---|--:|--:|--:|
| 7c01512, ms | 341 | 344 | 353 |
| After, ms | 3.7 | 33 | 76 |

A customer's calls lie in every file of their shard, so that lookup gains only 10 times. The last column gains by the row filter alone.

Row groups went from 262,144 rows to 65,536, so that there are enough to skip and to share among cores. With decimals packed as
differences the table grew from 152 to 166 MB. With a small dictionary for them it is 153 MB, and the load takes no longer (4.1 s against 4.6).

A key's test may pass through an aggregate, since a whole group is then left out. But a scan skips only some of the rows that fail,
and a wrong total might cause an error above, so the aggregate applies the test again. It does so only over files: a scenario's errors
would otherwise depend on its executor.

## Tests of existence

`a WHERE plan IN (SELECT plan FROM b)` tried every pair with equal keys. `algebra::condense` now groups the right side by what the
conditions read of it, with a `min` or `max` for one inequality, and both executors use it. Grouping every right side cost TPC-H's
query 22 half as much again (181 ms against 125), so with keys alone it is done only where they should repeat. A band, `NOT IN` of several
columns, and an inequality whose right operand can fail still try all pairs of distinct values.

## What existed twice

The two executors now share one join index (`keys`), and a merged level comes to its coordinator as any other stage's rows do, only encoded.
(What that does to a relay's memory on a large cluster was not measured.)
Groups are still numbered in two ways. The term executor's numbering sees all rows at once and makes a mixed radix. The table executor's
sees a stream, and widens its layout as it goes. Neither was tried in the other's place.

## Still slow

A `WITH` that is used twice is computed twice (TPC-DS 4, 11, 14, 47, 57), and so is the common part of several subqueries (9, 28, 88).
Stages run one after the other. Grouping by a `numeric` of no fixed scale goes value by value (75).

## Joins on ranges

A day between two dates went to DataFusion's nested loop, or with a key to its hash join, which lists all pairs of that key. `join/bands.rs` sorts the
right side and searches it. The node's CPU time in ms for a million rows, in turn, at opt-level 1 on a busy machine:

| | Before | Now |
|---|--:|--:|
| Sales in 53 weeks | 247, 261, 364 | 76, 89, 87 |
| Readings in their tariff's four bands of hours | 202, 193, 187 | 120, 119, 108 |
| Days from `sold_on` to `sold_on + qty` | 3,357, 3,336, 2,147 | 2,964, 2,382, 2,256 |

The last gains nothing. Its sum can overflow, and such a condition is tested above the join.
