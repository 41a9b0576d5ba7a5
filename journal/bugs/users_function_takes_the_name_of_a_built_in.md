# A user's function hides `array_agg`, `jsonb_each` and their kin

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** After `CREATE FUNCTION array_agg(integer) …`, `SELECT array_agg(id) FROM t` gave a row for each of the table's. PostgreSQL looks in `pg_catalog` first.

**Cause.** The names that the binder has rules for were listed a second time, for `CREATE FUNCTION` to refuse. JSON and arrays were added beside that list.

**Fix.** The refusal asks the tests by which the binder picks its rules (`has_own_rule`).

**Test.** The end of `golden/functions_in_sql.slt`.

**Cost.** None.
