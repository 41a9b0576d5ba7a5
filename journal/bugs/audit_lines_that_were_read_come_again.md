# Audit lines that were read come again after a clean restart

State: mended
Class: wrong
Found by: a tester (a model) of the second mends of rights and logs

**How it showed.** `unread.log` stayed after the reader had caught up. No release has had this.

**Cause.** [Its bound](long_backlog_loses_its_unread_audit_lines.md) lost the note that the file exists.

**Fix.** Saving notes that again.

**Test.** The end of `the_backlog_of_a_reader_that_never_catches_up_loses_what_has_been_read` in `server/src/log.rs`.

**Cost.** None.
