# A bad sector in `voter/membership` keeps a node from starting

State: mended
Class: faults
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** Each start ended with "Input/output error".

**Cause.** The mend of [a replaced catalog](passing_error_at_start_replaces_a_lone_nodes_catalog.md) passed that error on, though the others have what the file has.

**Fix.** The node asks the others, and does not count as new.

**Test.** `a_node_that_cannot_read_its_membership_or_its_log_starts_and_can_learn_again` in `etcd/voter.rs`.

**Cost.** None.
