# After a `cluster up` that was cut short in its recovery, no later one starts the cluster

State: open
Class: faults
Found by: a tester (a model)

**How it showed.** The power failed just after a log said "founded anew". The next `cluster up` waited for 300 s, though every node was on its own, whole disk. Nothing is lost: `whatif cluster recover` mends it.

**Cause.** `refound` (`cluster/src/etcd/recover.rs`) marks the log that it goes on from, so that it never resumes as one of the old members'. That voter then counts as missing, and an unattended recovery goes on only if none is.

**Fix.** None was built. The marked log could count as present, but the mark does not say that the recovery which set it had every log. An unattended one could then finish an operator's that gave changes up.

**Test.** `bugs/long/faults/interrupted_cluster_up_never_comes_up_again.py`.

**Cost.** None.
