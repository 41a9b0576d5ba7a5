# Common queries on `pg_catalog` were refused once its subqueries and privileges were true

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** `0A000` for a default in another spelling than that of psql 15, for a comment by a subquery, for an aggregate of constraints, for `pg_get_serial_sequence`, and for `has_table_privilege` of a role's id. And an analyst had no privilege on her own temporary table if its name was quoted.

**Cause.** The fixes of [subqueries](subquery_on_pg_catalog_is_null.md) and of [privileges](pg_catalog_makes_up_settings_and_privileges.md). The library's NULL and its `true` had been right for these by chance.

**Fix.** Those subqueries are written as their values (`pg_catalog/subqueries.rs`). A user may be an id, and a table's name is read as a `regclass` is.

**Test.** `test_other_ways_to_ask_for_defaults_comments_and_constraints` and `test_privileges_take_ids_and_quoted_names` in `with_psycopg.py`.

**Cost.** None. [Some subqueries still fail](more_small_differences_from_postgresql.md). To undo the first fix would bring back wrong nulls in their place.
