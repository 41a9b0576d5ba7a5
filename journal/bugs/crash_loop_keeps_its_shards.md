# A node that failed at every start kept its shards, on two copies

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Each start sent a heartbeat, so the node was never lost.

**Cause.** Any heartbeat counted as a sign of health. A controller in such a loop also took its role back at each start, and forgot all that it had seen.

**Fix.** A new process is unsteady for 8 s, so a node that never gets further becomes ailing, as with a failed disk. A restarted controller no longer takes its role back ahead of the others.

**Test.** `a_node_that_answers_but_cannot_keep_its_copies_is_relieved_of_them` in `cluster/src/simulation/keeping.rs`. Also `copies_are_kept_under_faults_that_last`.

**Cost.** After the controller is killed and restarted, the role is vacant for about 4 s.
