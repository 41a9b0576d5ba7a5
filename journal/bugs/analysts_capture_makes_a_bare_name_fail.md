# An analyst's capture in `public` makes another user's bare table name fail

State: open
Class: security

**How it showed.** With `search_path = public, sales`, an administrator's `SELECT * FROM pay` got `42P09` once an analyst
had made `public.pay`.

**Cause.** Every analyst may capture in `public`, and `analyst_shadows_a_table` refuses such a name lest the capture take
the table's place.

**Fix.** None yet. The name works when it is written with its schema.

**Test.** `bugs/open/security/analysts_capture_makes_a_bare_name_fail.py`.

**Cost.** None.
