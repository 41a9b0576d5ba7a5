# After a power cut just as a vote has passed to another node, the catalog never starts, though every node is back on its own disk

State: open
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** Six nodes were killed just after the leader had removed a voter. Three voters resumed and never elected a leader, and no log said why. Two seconds later the same cut does no harm.

**Cause.** etcd had not flushed its commit index, so it still counts six voters and needs four. `who_resumes` in `cluster/src/voters/resume.rs` goes by the saved membership of five, and starts three.

**Fix.** None yet. Start enough voters for the membership that etcd will begin with.

**Test.** `bugs/open/faults/power_cut_after_a_voters_removal_stops_the_catalog.py`.

**Cost.** None.
