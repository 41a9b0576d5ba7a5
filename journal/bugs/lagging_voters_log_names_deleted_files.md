# What a silent voter's log names is deleted, if that log lagged behind its node

State: mended
Class: lost
Found by: a tester (a model)

**How it showed.** One voter's Raft link failed, and its node followed the catalog through the others. A table was truncated, and the machine was then cut off altogether. After a recovery from that voter and `--give-up` of the others, the table was back and its files were on no disk.

**Cause.** The controller took how far the node's cache had come for how far its etcd's log had.

**Fix.** [Only the etcd's own word counts](../files-for-a-silent-voter.md#where-a-voters-log-ends). Nothing is released before every voter's log has its replacement, and a log that stops growing is held for, whether or not its node lives.

**Test.** `what_a_lagging_voter_names_stays…` in `cluster/src/simulation/erasing.rs`, and `bugs/timed/lagging_voters_log_names_deleted_files.py`.

**Cost.** Each voter's node reads from its etcd once a heartbeat, and at most ten times a second. Beside a voter that lags, older data keeps its space, and `PURGE` gives `WI004` after 5 s.
