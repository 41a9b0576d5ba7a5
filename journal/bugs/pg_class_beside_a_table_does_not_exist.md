# Beside a table, `pg_class` is said not to exist

State: open
Class: refused
Found by: a reader of the documents

**How it showed.** `SELECT * FROM pg_class, t` gets `42P01`, and PostgreSQL answers. [No query may read both](../../docs/clients.md#pg_catalog-and-information_schema),
but only `pg_catalog.pg_class` gets the `0A000` that says so.

**Cause.** Among other relations, `pg_catalog::mention` counts only a name that has its schema. The query then goes to the binder, which knows no `pg_class`.

**Fix.** None was tried.

**Way round.** Ask in two queries.

**Test.** `bugs/open/refused/pg_class_beside_a_table_does_not_exist.py`.
