# After a power cut just as a vote has passed to another node, the catalog never starts, though every node is back on its own disk

State: mended
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** Six nodes were killed just after the leader had removed a voter. Three voters resumed and never elected a leader, and no log said why. Two seconds later the same cut does no harm.

**Cause.** etcd had not flushed its commit index, so it still counts six voters and needs four. `who_resumes` in `cluster/src/voters/resume.rs` goes by the saved membership of five, and starts three.

**Fix.** Each voter reports whether its log has noted the commit of its last change of members. If the best has not, and a quorum has elected nobody, one more starts, provided that every quorum then has a log with that change. Otherwise the log names `cluster recover`.

**Test.** `a_fourth_voter_resumes_if_etcd_still_counts_six…` in `voters/resume.rs`, `a_change_of_members_is_open_until…` in `etcd/log.rs`, and `bugs/timed/power_cut_after_a_voters_removal_stops_the_catalog.py`.

**Cost.** Such a start takes about 25 s.
