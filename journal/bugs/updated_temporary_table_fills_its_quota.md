# Updating a temporary table again and again uses up its user's quota

State: mended
Class: refused
Found by: not recorded

**How it showed.** The fifth `UPDATE` of 200 kB under a quota of 1 MB got `53400`. So did every write after one that had
failed for the quota. It came with the fix of `temporary_table_fills_the_disk`.

**Cause.** All of a session's temporary files were staged under one write, so none was collected before all were.

**Fix.** A session has up to eight writes. Each ends when no table has any of its files, and a transaction leaves one
that has unused files for a new one.

**Test.** `access::rows_that_no_temporary_table_has_any_more_do_not_count_against_the_quota`.

**Cost.** A transaction that writes to a temporary table usually takes two more round trips to the catalog. A replaced
file counts for as long as one of the same write is in use.
