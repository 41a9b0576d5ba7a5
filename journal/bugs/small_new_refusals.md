# Four rare requests on `pg_catalog` were refused by the fixes of others

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** `42P01` for `'scenario.capture'::regclass` and `'whatif.captures'::regclass`. `42704` for `current_setting('max_index_keys')`, which `pg_settings` lists. `0A000` for a subquery with a window after `OR`.

**Cause.** [An unknown name had become an error](regclass_keeps_its_case.md), and those relations are not listed. The setting was added to the view alone. The subquery's value was put inside `max`.

**Fix.** Those names are NULL again, the function knows the setting, and a value with a window is left as it is.

**Test.** `test_what_pg_catalog_does_not_list_is_no_error` and `test_a_subquery_on_pg_catalog_may_have_a_window` in `with_psycopg.py`.

**Cost.** A misspelt name in those schemas is NULL too. [Two other new refusals](harmless_changes_are_taken_for_conflicts.md) stay.
