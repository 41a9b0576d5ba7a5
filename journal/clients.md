# A catalog that a dozen clients accept

Version 0.2 answered `pg_catalog` with DataFusion's SQL front end and `datafusion-pg-catalog`, under 1,200 lines of ours: views that
corrected the library's, a rule that replaced subqueries on relations known to be empty, and wrappers that gave every function and operator
a checkpoint. psql, SQLAlchemy and JDBC got through. ADBC, Ibis, pgcli, DuckDB and dbt did not.

## What clients ask

Eleven clients' scripts were first run against PostgreSQL 15 with `log_statement = all`. That showed which scripts were wrong, and gave 169
distinct queries on the catalog. They use correlated subqueries in the select list, `ARRAY(SELECT …)`, `unnest` beside `generate_subscripts`,
`regclass` in both directions, `regproc` against 0, a recursive `WITH` inside a correlated subquery (asyncpg), and a product of six tables before
the empty one (JDBC). Most of the intricate ones are about indexes, constraints and functions, of which there are none.

| Option | Of the 169 | Lines | Why |
|---|---|---|---|
| DataFusion and the library, as in 0.2 | 26 fail; median 3.5 ms | 1,200 | Each failure is another rewrite, for one version of one client. Its errors are DataFusion's. |
| Our own binder, over system views | not built | | It would need arrays, `oid` and `regclass` in `exact` and both executors, for nothing else. And it checks every branch, so each function of an empty relation's query has to exist. |
| **A row-at-a-time interpreter** | none fail; median 6.7 ms, unoptimised | 2,800, and 270 of SQL | |

Both were timed once, on a busy machine, with five tables; speed did not decide it. A third executor is against our rule of one mechanism,
and it is over twice the code. It won on breadth: nested loops run any correlation as it is written, and **an unknown function fails only when a
row reaches it**. Eight of the eleven clients passed on its first run, and one of the other three failed for the catalog. Eleven queries in the manner of tools that were not in the log
(Npgsql, DBeaver, Metabase, Grafana, psqlODBC) were then tried, and needed one more function.

It parses nothing and computes little: the tree is `sqlparser`'s, and operators and functions are `exact`'s. The shapes of the 203 relations
and the built-in types are dumped from PostgreSQL (`postgres/remake`), and what fills them is SQL (`definitions.sql`). `tests/catalog.sql`
holds its answers to PostgreSQL's.

## What else the clients found

- **dbt on four threads failed its second build with `40001`.** A view records its inputs by name, so renaming a table rewrites the views over
  it, and dbt swaps sibling models at once. PostgreSQL refers by id and sees no conflict. The commit now merges such changes. The first merge
  took a view that the other side had renamed for one that it had dropped, and left it reading the new table; the review found that.
- **A held cursor could keep the node's memory for results for ever**, since no timeout covers it. An idle limit would either be too long to
  help or end honest slow readers, so a cursor loses its rows only when that memory is short.
- postgres_fdw empties the search path, so `autumn.revenue` falls back to `public`.
- DuckDB reads by ranges of `ctid` unless `relpages` is 0, and for a table that it has just made it does so anyway, with the one range that holds
  every page. That range is taken as true.
- A result's `numeric` was given its precision and scale, so that DuckDB would take it as a decimal. The tests that hold our messages to
  PostgreSQL's failed, rightly, since it gives none for an expression. It was taken out again.
- Ibis 12 with sqlglot 30 sends `DROP VIEW IF EXISTS` without a name. The tests pin an older sqlglot.
