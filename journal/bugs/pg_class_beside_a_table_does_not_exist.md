# Beside a table, `pg_class` is said not to exist

State: mended
Class: refused
Found by: a reader of the documents

**How it showed.** `SELECT * FROM pg_class, t` gets `42P01`, and PostgreSQL answers. [No query may read both](../../docs/clients.md#pg_catalog-and-information_schema),
but only `pg_catalog.pg_class` gets the `0A000` that says so.

**Cause.** Among other relations, `pg_catalog::mention` counts only a name that has its schema. The query then goes to the binder, which knows no `pg_class`.

**Fix.** A table may have such a name, so the engine is still asked first. If it does not know a relation that the catalog has, `pg_catalog::blame` gives the `0A000`, in any statement.

**Test.** `pg_catalog::the_catalog_answers_as_postgresql_does`.

**Cost.** None.
