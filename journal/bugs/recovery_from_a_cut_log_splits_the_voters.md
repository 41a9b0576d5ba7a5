# A recovery from a log with a damaged record leaves the voters with different databases

State: mended
Class: lost
Found by: not recorded

**How it showed.** The only voter that was left had a damaged record before its last change. The recovery succeeded, but once other voters
had joined, the nodes refused the catalog as having gone back in time, and the one database that had the change was set aside.

**Cause.** The log is cut at the damage, but the database has what followed, and skips as many new entries. Until etcd's first snapshot, after
10,000 entries, a new voter replays the log from its beginning, and so got another database than its leader.

**Fix.** The etcd of a recovery takes a snapshot at once (`etcd/process.rs`), so every new voter is sent its database.

**Test.** `bugs/mended/clusters/recovery_from_a_cut_log_splits_the_voters.py`.

**Cost.** If the log was shorter than 10,000 entries, that voter takes snapshots more often until it next starts.
