# A query of a local Delta table fails now and then while its writer commits: a log file is said to have changed

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** Beside a busy delta-rs, about one query in 200 gets `58P01`. That writer links a finished file into the log, and then removes its first name.

**Cause.** `describe` in `lake/src/files/local.rs` makes a version of the inode's time of change, which an unlink moves. Nothing lists the log again.

**Fix.** After any failure to read a table's metadata, `Lakes::read` lists it again, and tries again if it has changed, up to eight times. That goes for all formats.

**Test.** `a_commit_that_loses_its_first_name_after_the_listing_is_read` in `lake/src/lakes.rs`.

**Cost.** One more listing before an error.
