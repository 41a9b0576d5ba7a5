# A recovered minority deletes the files of a commit that the majority goes on to make

State: mended
Class: lost
Found by: a tester (a model)

**How it showed.** A cut took the Raft links just before the others. In between, a `COMMIT` was proposed in three logs. The minority was recovered, took the write for interrupted, and deleted its files. The majority enacted it, and was kept.
The table could not be read, with its older rows. It takes `cluster recover` beside a majority that still runs, so make sure that the others are off.

**Cause.** Two logs of five have all that was acknowledged, so the recovery counts as lossless (`lossless_with` in `cluster/src/etcd/recover.rs`), and [nothing is kept for the other side](../files-for-a-silent-voter.md#the-recovered-side). But the three others may have a proposal that they have yet to enact.

**Fix.** A write that a recovery finds open [counts as open](../files-for-a-silent-voter.md#writes-that-a-recovery-finds-open) until every member is back or retired (`cluster/src/replication/undecided.rs`). So its files stay, and are repaired.

**Test.** `what_a_write_that_a_recovery_found_open…` in `cluster/src/simulation/erasing.rs`, and `bugs/mended/clusters/recovered_minority_deletes_a_commit_in_flight.py`.

**Cost.** After a recovery without some voter, what its open writes had staged keeps three copies until every node is back or retired. If there were any, so do the versions that were still being read.
