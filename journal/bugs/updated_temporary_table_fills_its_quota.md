# Updating a temporary table again and again uses up its user's quota

State: open
Class: refused

**How it showed.** The fifth `UPDATE` of 200 kB under a quota of 1 MB got `53400`, and so did an `INSERT` after
`TRUNCATE`. It came with the fix of `temporary_table_fills_the_disk`, which stays because that bug was worse.

**Cause.** All of a session's temporary files are staged under one write, so none is collected before all are.

**Fix.** In part: the write ends when no table has a file left, and not only when no table is left. Single files would
need a write for each version.

**Test.** `bugs/open/refused/updated_temporary_table_fills_its_quota.py`. For `TRUNCATE`:
`access::the_temporary_tables_of_all_of_a_users_sessions_count_against_her_quota`.

**Cost.** None.
