# `pg_settings` had one row, and `has_table_privilege` was always true

State: mended
Class: wrong
Found by: a tester of the clients

**How it showed.** There was no row for `TimeZone` or `statement_timeout`, and an analyst was said to be able to insert into
any table.

**Cause.** Both were the library's stand-ins.

**Fix.** `pg_settings` has each setting's name, value and unit. The privileges on a table or a column go by the user's role.

**Test.** `test_the_catalog_tells_settings_and_privileges` in `with_psycopg.py`.

**Cost.** None.
