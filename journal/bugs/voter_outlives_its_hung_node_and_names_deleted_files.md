# What a silent voter's log names is deleted, if it was written after the voter's node fell silent

State: mended
Class: lost
Found by: a tester (a model)

**How it showed.** A node hung, and its etcd went on voting. A table was loaded, the machine was cut off, and the others truncated the table. After a recovery from that voter and `--give-up` of the others, the table was back and its files were on no disk.

**Cause.** The controller took the revision at which the node's heartbeat lapsed for the end of its etcd's log.

**Fix.** The controller [asks the etcd itself](../files-for-a-silent-voter.md#where-a-voters-log-ends) while its node is late.

**Test.** `what_a_voter_has_logged_after_its_nodes_death…` in `cluster/src/simulation/erasing.rs`, and `bugs/timed/voter_outlives_its_hung_node_and_names_deleted_files.py`.

**Cost.** One read a second for each silent voter that still has a seat.
