# Rows that were rolled back outlive a `PURGE` if they were written with a temporary table that remains

State: mended
Class: security

Found by: the author of [the fix for other rollbacks](purge_misses_a_rolled_back_temporary_copy.md)

**How it showed.** A transaction made a temporary table, copied `customers` into another, undid the copy with `ROLLBACK TO`, and committed. A customer was deleted and purged
without an error, and stayed in the copy's file. So it is after a plain `ROLLBACK` in a session whose temporary tables keep four writes already.

**Cause.** A node keeps every file of a write that runs, and a session's write runs while a table has any file of it (`tables/src/temporary/`). Only the session's node knows which those are.

**Fix.** Every few seconds, while the session is idle, the files that its tables still have of such a write are copied to a new one, and the old one ends (`temporary/sweep.rs`).
That also covers tables that were dropped or rewritten. These were considered, and not built:

- A write for each statement. Every heartbeat names all of a session's writes, so they are bounded, and the bug returns at the bound.
- To tell the holders which files of a running write are unused. That is a new request, which a node that is down must get later. And a file is named by its write and its
  content, so a later statement may stage the same one again, and a late request would delete a table's rows.
- To copy the remaining tables to a new write at each rollback. That can fail on the quota or a full disk, and a rollback must not.

**Test.** `refresh::rows_that_no_temporary_table_has_leave_the_disk_while_the_session_lasts`.

**Cost.** The copying, for at most a fifth of a session's time, and the room for a second copy meanwhile. A session that never pauses, or keeps a cursor on a temporary table, is not swept.
