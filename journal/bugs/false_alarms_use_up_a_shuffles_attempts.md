# On slow disks, a shuffle was refused for one lost node

State: mended
Class: faults
Found by: not recorded

**How it showed.** Five nodes whose writes each take 1.5 s, and one paused 7 s into a small query that shuffles: `WI002`. It came with the watch on a shuffle's nodes, and was never released.

**Cause.** The watch took the disks for stalled, four times within 0.2 s. Those counted among the five attempts that a round is owed, so the first real loss was the last.

**Fix.** A round is also owed three failures beside the watch's alarms (`Failures` in `dataflow/src/rounds.rs`).

**Test.** `two_nodes_may_be_lost_after_false_alarms`, there.

**Cost.** After four alarms, a shuffle that cannot succeed is refused two attempts later.
