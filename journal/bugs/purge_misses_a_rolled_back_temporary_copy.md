# The files of a temporary table that was rolled back outlived a `PURGE`

State: mended
Class: security

Found by: a tester of the operator's commands

**How it showed.** A session with a temporary table copied `customers` into another, and rolled that back. A customer was deleted and purged, and was still in the
copy's file 70 s later, though in no table.

**Cause.** A session ended its unused writes only at its next temporary write.

**Fix.** A transaction ends its write when it ends itself, unless a table has a file of it (`TemporaryWrite`).

Files still go a whole write at a time. So [those stay](purge_misses_rolled_back_rows_beside_a_temporary_table.md) that were written with a table which remains: by the same transaction, as with `ROLLBACK TO`, or in a
session whose tables already keep four writes, where transactions share one. `DISCARD TEMP` removes them.

**Test.** `access::a_temporary_table_that_is_rolled_back_gives_up_its_files_though_its_session_has_another`.

**Cost.** None.
