# A query of a local Delta table fails now and then while its writer commits: a log file is said to have changed

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** Beside a busy delta-rs, about one query in 200 gets `58P01`. That writer links a finished file into the log, and then removes its first name.

**Cause.** `describe` in `lake/src/files/local.rs` makes a version of the inode's time of change, which an unlink moves. Nothing lists the log again.

**Fix.** None yet. List again, or leave that time out of a log file's version.

**Way round.** Send the query again.

**Test.** `bugs/open/refused/delta_read_fails_beside_a_commit.py`.

**Cost.** None.
