# A catalog that a dozen clients accept

Version 0.2 answered `pg_catalog` with DataFusion's SQL front end and `datafusion-pg-catalog`, under 2,900 lines of ours that corrected, rewrote
and bounded them, and in which about 30 bugs had been mended. psql, SQLAlchemy and JDBC got through. ADBC, Ibis, DuckDB and dbt did not.

## The options

For [version 0.3](version-0.3.md), eleven clients were run against PostgreSQL 15 with `log_statement = all`, which gave 169 queries on the catalog.
They use correlated subqueries in the select list, `ARRAY(SELECT …)`, `regclass` in both directions, a recursive `WITH` inside a correlated
subquery, and a product of six tables before the empty one. These figures are from then, once, on a busy machine:

| Option | Of the 169 | Why |
|---|---|---|
| DataFusion and the library | 26 fail; median 3.5 ms | Each failure is another rewrite, for one version of one client. |
| Our own binder, over system views | not built | It would need arrays, `oid` and `regclass` in `exact` and both executors, for nothing else. |
| **A row-at-a-time interpreter** | none fail; median 6.7 ms | Nested loops run any correlation as written, and an unknown function fails only when a row reaches it. |

A third executor is against our rule of one mechanism. It won on breadth, and it computes little itself: operators and functions are `exact`'s.
That also did away with the rewriting of `SELECT current_user, 0.1 + 0.2` for the engine.

## What 0.3's interpreter had wrong

These were found by reading it against the mended bugs. Most have a line in `whatif/tests/pg_catalog.sql`, which is held to PostgreSQL.

- **`SELECT pg_cancel_backend(pid) … LIMIT 1` would have cancelled every session,** since the list was computed before the limit. Items with
  effects now wait for it.
- Casts dropped their lengths and precisions, a timestamp beside a date became a date, `1.0` and `1.00` were distinct, `EXCEPT ALL` ignored
  counts, a right join swapped the columns of `*`, and an ungrouped column was no error.
- It kept every joined row, up to two million of any width. Joins now feed the list or the aggregates a row at a time, and the bound is on bytes.
- A client's `WITH` could take the place of a relation inside our own definitions.
- Its test stripped leading digits from each answer, and so from error codes: `42703` passed for `42P01`.

## Cursors

0.3 swept idle cursors every five seconds. Here a cursor is a suspended portal, which the scheduler stops when memory is short, so there is no
second mechanism. `WITH HOLD` only lets it outlast a commit. A wrong guess: that `DECLARE` would return before the rows
were computed. A query's rows are gathered in memory first, so a test that declared 40 billion got `53200` there.

## A file for each row

pandas sends one `INSERT` for each row, in one transaction, and each made a synced file. Merging the executions of a pipeline would have helped only
drivers that pipeline. So the block gathers the rows (`load/src/gathered.rs`). The first `INSERT` into a table is still written at once: a lone one
then fails where it always did, and a block with waiting rows always has changes to commit.

## Times

Seconds, as the least and the most of three runs, with a connection each for ADBC, polars and asyncpg. One node, three columns, a build at
`opt-level = 1`, and a load average of 45 to 85 on 32 cores, so only the large differences mean anything. Old and new ran side by side.

| Client | Writes 1,000 rows | 1,000,000 | Reads 1,000 | 1,000,000 |
|---|--:|--:|--:|--:|
| ADBC | 0.05–0.09 | 0.9–1.0 | 0.03–0.04 | 0.5–0.6 |
| polars (ADBC; connectorx) | 0.05–0.08 | 0.9–1.2 | 0.02–0.08 | 1.5–1.7 |
| DuckDB | 0.07–0.12 | 1.4–1.7 | 0.02 | failed |
| asyncpg | 0.04–0.10 | 1.4–1.6 | 0.01 | 1.9–2.8 |
| Ibis | 0.11–0.26 | 1.3–1.6 for 20,000 | 0.03–0.06 | 2.2–2.5 |
| psycopg's named cursor | | | 0.01 | 2.2–3.1 |

`to_sql` of 2,000 rows took 9.5–15.5 before and 0.12–0.30 after, and of 20,000 1.0–1.1. Reflecting a table took 0.14–0.27 and 0.06–0.11.

The failure was the worst gap, and only the large input showed it. DuckDB reads by ranges of `ctid` unless `relpages` is 0. But for a table that it
has just filled it goes by its own estimate, and 0.3 knew only the one range of a small table. All rows now count as being on page 0.
That alone did not mend it: before several ranges DuckDB tries `pg_export_snapshot()`, and the error failed its transaction. It now gives an empty name.

## dbt on several threads

0.3 merged the texts of views at the commit, since dbt renames sibling models at once. Views now know their inputs by id, so that is not needed.
But with `--full-refresh` two seeds still got `40001`: each drops its table with `CASCADE`, and so both drop the view over the two. That is no
conflict now, unless the view was renamed or its name was taken. A statement by itself still conflicts, and is tried again.

## `pg_dump`

It would need `LOCK`, `PREPARE` and a few functions, and would then dump each capture as a table, with no scenario and no distribution. That would
pass for a backup, so it is refused by name when it connects.
