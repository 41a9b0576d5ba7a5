# On `pg_catalog`, a subquery's unnamed column, the order of intervals and `current_schemas(true)` were not PostgreSQL's

State: mended
Class: wrong
Found by: not recorded

**How it showed.** The column of `SELECT * FROM (SELECT nspname::text FROM pg_namespace) s` is named `pg_catalog.pg_namespace.nspname`. `greatest('1 day'::interval, '30 hours'::interval)` is `1 day`. `current_schemas(true)` is `{public,information_schema,pg_catalog}`, and in PostgreSQL `{pg_catalog,public}`. Version 0.2.2 has all three.

Two more were shown by hand, and are not in the script: `pg_stat_user_tables` has no rows, and [`AT TIME ZONE 'UTC'`](time_zone_on_pg_catalog_is_passed_over.md) leaves a `timestamptz`, both as in 0.2.2.
A scalar subquery with a `*` does not give its name to a cast of it, or through a second pair of parentheses: the column is `text` or `?column?`. Version 0.2.2 named those rightly.

**Cause.** Names are given only to the outermost query's own items. Only comparisons are given the lengths of intervals, and not what sorts, groups or chooses among them. `current_schemas` is the library's.

**Fix.** Each part has its own, in `server/src/pg_catalog`.

- A subquery in `FROM` or `WITH` gets PostgreSQL's names as its alias's list of columns (`naming.rs`). An alias on each item would also be found by the subquery's `HAVING`.
- `ORDER BY`, `min`, `max`, `greatest`, `least`, `IS DISTINCT FROM` and a simple `CASE` go by the lengths of intervals. What else compares them is refused (`intervals.rs`).
- `current_schemas` follows the search path (`functions.rs`), and `AT TIME ZONE 'UTC'` changes the type (`dates.rs`).
- `pg_stat_user_tables` has a row for each table. No statistics are kept, so its counts are NULL.

**Test.** `subqueries_zones_and_schemas_on_the_catalog_are_as_in_postgres` and `intervals_on_the_catalog_are_compared_by_their_lengths` in `crates/whatif/tests/it/protocol.rs`.

**Cost.** There, an interval gets `0A000` under `DISTINCT`, `GROUP BY`, a set operation other than `UNION ALL`, `USING`, `nullif`, `ANY` or `IN` with a subquery, and as the key of a window or of an aggregate's order, even if the answer would have been right. The difference of two times does not.
