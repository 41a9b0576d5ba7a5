# On a busy cluster, a shuffle could be refused for two full disks

State: mended
Class: faults
Found by: a test that failed

**How it showed.** `a_shuffle_leaves_out_two_nodes_whose_disks_are_full` failed once with `53100`, on an overloaded machine, while the watch on a shuffle's nodes was being built.

**Cause.** Read from the code, since the run kept no log. Whose disk was full was found by a hedged gather, which passes over a node that lags by 25 ms, and was not
asked at all if any node lagged in the roll call. There were only three attempts, so one miss was too many. A false alarm of the watch could also displace a full disk.

**Fix.** The error names the node, whether it is a receiver's or a sender's. A full disk is displaced by no guess.

**Test.** The same test, and `a_false_alarm_does_not_bring_back_a_full_disk` in `dataflow/src/roll.rs`.

**Cost.** None.
