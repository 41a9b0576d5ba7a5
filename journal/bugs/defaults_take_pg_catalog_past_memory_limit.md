# Long defaults took a node past its memory limit at one query on `pg_catalog`

State: mended
Class: crash
Found by: a tester of the fixes

**How it showed.** With 43 temporary tables of 1,000 columns `numeric DEFAULT 0e-4000`, `SELECT count(*) FROM pg_class` took a node of 512 MiB to over 1,000.

**Cause.** The fix of [another bug](subquery_on_pg_catalog_is_null.md) wrote up to 4 KiB of each default into one text, which is parsed for each relation that is derived.

**Fix.** The long defaults share 1 MiB. Past that, each is cut off after 32 bytes, and left unfinished.

**Test.** `test_the_defaults_that_are_shown_are_bounded_together` in `with_psycopg.py`.

**Cost.** Those defaults are not shown whole.
