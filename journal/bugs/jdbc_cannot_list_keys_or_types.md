# JDBC could list neither foreign keys nor types

State: mended
Class: refused
Found by: a developer

**How it showed.** `getImportedKeys` and `getTypeInfo` failed.

**Cause.** `pg_settings` lacked `max_index_keys`. The list of types has a correlated subquery after an `OR`, which DataFusion plans only if it aggregates.

**Fix.** The setting is listed, and such a subquery is rewritten as those of a select list are.

**Test.** `WithJdbc.java`.

**Cost.** None.
