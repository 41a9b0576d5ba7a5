# On `pg_catalog`, an expression without an alias has another name than in PostgreSQL

State: open
Class: wrong

**How it showed.** The column of `SELECT backend_start::text FROM pg_stat_activity` is named `pg_catalog.pg_stat_activity.backend_start`, and in PostgreSQL `backend_start`. Its values are right. Version 0.2.2 has this too.

**Cause.** DataFusion names a column by its expression, and `name` in `pg_catalog/results.rs` corrects only the name of a call.

**Fix.** None was tried. It cannot simply be given PostgreSQL's name as an alias, since DataFusion refuses two columns of one name. An alias in the query gives the name that is wanted.

**Test.** `bugs/open/wrong/expression_on_pg_catalog_has_another_name.py`.

**Cost.** None.
