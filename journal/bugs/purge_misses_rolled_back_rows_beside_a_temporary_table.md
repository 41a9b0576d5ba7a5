# Rows that were rolled back outlive a `PURGE` if they were written with a temporary table that remains

State: open
Class: security

Found by: the author of [the fix for other rollbacks](purge_misses_a_rolled_back_temporary_copy.md)

**How it showed.** A transaction made a temporary table, copied `customers` into another, undid the copy with `ROLLBACK TO`, and committed. A customer was deleted and purged
without an error, and stayed in the copy's file. So it is after a plain `ROLLBACK` in a session whose temporary tables keep four writes already.

**Cause.** A node keeps every file of a write that runs, and a session's write runs while a table has any file of it (`tables/src/temporary.rs`). Only the session's node knows which those are.

**Fix.** None yet. These were considered, and none was built:

- A write for each statement. Every heartbeat names all of a session's writes, so they are bounded, and the bug returns at the bound.
- To tell the holders which files of a running write are unused. That is a new request, which a node that is down must get later. And a file is named by its write and its
  content, so a later statement may stage the same one again, and a late request would delete a table's rows.
- To copy the remaining tables to a new write at each rollback. That can fail on the quota or a full disk, and a rollback must not.

`DISCARD TEMP` in that session removes the files, and so does its end. No query can read them.

**Test.** `bugs/open/security/purge_misses_rolled_back_rows_beside_a_temporary_table.py`.

**Cost.** None.
