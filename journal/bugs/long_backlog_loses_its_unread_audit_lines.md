# With a slow reader `unread.log` grows without bound, and the next process drops its unread lines

State: mended
Class: security
Found by: a tester (a model) of the mends of rights, logs and waves

**How it showed.** After a kill the next process repeated 16 MiB of old lines, and dropped the rest.

**Cause.** [The file](kill_loses_queued_audit_lines.md) only grew until the reader had caught up.

**Fix.** It is written anew whenever the reader has taken 1 MiB of it.

**Test.** `the_backlog_of_a_reader_that_never_catches_up_loses_what_has_been_read` in `server/src/log.rs`.

**Cost.** None.
