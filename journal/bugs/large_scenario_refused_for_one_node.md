# A scenario that shuffles was refused while one node's disk was full

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** `53100`, with four disks empty.

**Cause.** A shuffle was tried again only after `WI002`, and then with the same nodes.

**Fix.** When an attempt fails and all its nodes still answer, they are asked what went wrong, and those at fault are
left out of the next (`dataflow/src/roll.rs`).

**Test.** `shuffle::a_shuffle_leaves_out_two_nodes_whose_disks_are_full`.

**Cost.** A new request between nodes, which a node of 0.2 refuses without harm. Each statement finds the fault out for
itself, at the price of one attempt.
