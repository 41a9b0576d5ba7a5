# One bad inode in a voter's folder leaves four voters for good, and each write takes ten seconds

State: mended
Class: faults
Found by: a tester (a model) of voters

**How it showed.** Every `stat` of one voter's `voter/etcd/member/wal` failed. That node never voted again, and writes waited for it. Version 0.4 does the same.

**Cause.** `set_aside` in `cluster/src/etcd/process.rs` failed if it could not list the log, so the node could never start a new one.

**Fix.** Such a log is set aside whole. A former log that cannot be removed is renamed to `set-aside-damaged`. If the node still cannot vote, [no write waits for it](every_write_waits_ten_seconds_for_a_failed_disk.md).

**Test.** `a_log_that_cannot_be_listed…` and `a_former_log_that_cannot_be_removed…` in `etcd/process.rs`, and `no_write_waits_for_a_node_that_is_up_and_cannot_vote` in `simulation/voting.rs`.

**Cost.** None.
