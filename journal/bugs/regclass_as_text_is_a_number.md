# A `regclass` as text was a number, and `has_schema_privilege` was always true

State: mended
Class: wrong
Found by: a tester of the fixes, and a developer

**How it showed.** `WHERE attrelid::regclass::text = 'plans'` found no rows. An analyst was said to be able to make tables in `public`.

**Cause.** The library drops a cast to `regclass`, and has a stand-in for the function.

**Fix.** A `regclass` that is cast to text gives the relation's name, with its schema if the path does not find it. `CREATE` on a schema goes by the user's role, and is about tables: an analyst can still make captures.

**Test.** `test_a_regclass_as_text_is_a_name` and `test_the_catalog_tells_settings_and_privileges` in `with_psycopg.py`.

**Cost.** None. Without the cast to text, it is [still shown as a number](more_small_differences_from_postgresql.md).
