# On `pg_catalog`, a subquery's unnamed column, the order of intervals and `current_schemas(true)` are not PostgreSQL's

State: open
Class: wrong
Found by: not recorded

**How it showed.** The column of `SELECT * FROM (SELECT nspname::text FROM pg_namespace) s` is named `pg_catalog.pg_namespace.nspname`. `greatest('1 day'::interval, '30 hours'::interval)` is `1 day`. `current_schemas(true)` is `{public,information_schema,pg_catalog}`, and in PostgreSQL `{pg_catalog,public}`. Version 0.2.2 has all three.

Two more were shown by hand, and are not in the script: `pg_stat_user_tables` has no rows, and [`AT TIME ZONE 'UTC'`](time_zone_on_pg_catalog_is_passed_over.md) leaves a `timestamptz`, both as in 0.2.2.
A scalar subquery with a `*` does not give its name to a cast of it, or through a second pair of parentheses: the column is `text` or `?column?`. Version 0.2.2 named those rightly.

**Cause.** Names are given only to the outermost query's own items. Only comparisons are given the lengths of intervals, and not what sorts, groups or chooses among them. `current_schemas` is the library's.

**Fix.** The outermost names (`expression_on_pg_catalog_has_another_name`) and comparisons (`intervals_on_pg_catalog_are_compared_by_their_parts`) are mended. Nothing was built for the rest. An alias in the subquery gives the name that is wanted.

**Test.** `bugs/open/wrong/pg_catalog_keeps_some_of_datafusions_ways.py`.

**Cost.** None.
