# On `pg_catalog`, a correlated subquery in a select list was null, and so was every default

State: mended
Class: wrong
Found by: a tester of the clients, and a developer who followed that up

**How it showed.** A table that SQLAlchemy copied by reflection had no defaults. `SELECT relname, (SELECT count(*) FROM
pg_attribute a WHERE a.attrelid = c.oid) FROM pg_class c` gave nulls, and a subquery of several rows gave its first.

**Cause.** `pg_attrdef` was empty. And `datafusion-pg-catalog` puts NULL for such a subquery as it parses, since DataFusion
can plan only some of them.

**Fix.** Defaults are listed, as constants of their column's type. A subquery is kept from the library, and written as an
aggregate, which DataFusion can plan (`pg_catalog/subqueries.rs`).

**Test.** `test_defaults_are_reflected` and `test_a_subquery_on_the_catalog_has_its_value` in `with_pandas.py`.

**Cost.** A correlated subquery that DataFusion cannot plan even so, as one with a `LIMIT`, gets `0A000` where it gave null.
