# A bad sector in a voter's log leaves five nodes with four voters for good

State: mended
Class: faults
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** One file of the log gave EIO. The node served, and never voted again.

**Cause.** Setting a log aside read it first.

**Fix.** It is set aside unread, like one that is damaged, once the leader has the node learn again.

**Test.** `a_node_that_cannot_read_its_membership_or_its_log_starts_and_can_learn_again` in `etcd/voter.rs`.

**Cost.** Such a log keeps the room that was allocated for it.
