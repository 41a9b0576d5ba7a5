# A column on `pg_catalog` was named `count:1`

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** Two columns of one name came out of a subquery's `*` as `count` and `count:1`. No release had this.

**Cause.** DataFusion tells them apart in that way, and since subqueries' columns have PostgreSQL's names they can be alike.

**Fix.** The number is taken off where another column has the name before it.

**Test.** `protocol::subqueries_zones_and_schemas_on_the_catalog_are_as_in_postgres`.

**Cost.** None.
