# DuckDB's `postgres_query` loses digits of a numeric(p,s) column, which it keeps from PostgreSQL

State: open
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** Through `postgres_query`, 8944501234567890123 in a `numeric(20,0)` came back as the float 8.94450123456789e+18.

**Cause.** `write_description` in `server/src/wire/rows.rs` sends no type modifier, and DuckDB reads a bare `numeric` as a `DOUBLE`.

**Fix.** None yet. Send a column's declared modifier, where PostgreSQL does.

**Way round.** Cast to `text` in the query, and back in DuckDB.

**Test.** `bugs/open/wrong/duckdb_reads_a_what_if_as_floats.py`.

**Cost.** None.
