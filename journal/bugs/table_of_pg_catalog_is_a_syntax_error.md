# `TABLE pg_stat_activity` was a syntax error

State: mended
Class: refused
Found by: a reader of the documents

**How it showed.** `TABLE name` gave `42601` for every relation of `pg_catalog` and `information_schema`.

**Cause.** Such a query's text is parsed again, by a parser that lacks this spelling.

**Fix.** That parser is given `SELECT * FROM` in its place (`language::with_table_spelt_out`).

**Test.** `golden/table_of_pg_catalog.slt`.

**Cost.** A query on `pg_catalog` is cut into tokens once more.
