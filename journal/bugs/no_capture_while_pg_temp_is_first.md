# No capture could be made while `pg_temp` was first in the search path

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** Under `search_path = pg_temp, public`, `CREATE CAPTURE c` got `0A000`. And `current_schema()` said `public` while tables were made in `pg_temp`.

**Cause.** The fix of [startup_search_path_keeps_its_case](startup_search_path_keeps_its_case.md) put whatever is created in the path's first schema, though a capture cannot be temporary.

**Fix.** A capture is made in the first schema that lasts. A `pg_temp` that is first is the current schema, even while it is empty.

**Test.** `test_a_capture_is_made_though_the_temporary_schema_is_first` in `with_psycopg.py`.

**Cost.** None.
