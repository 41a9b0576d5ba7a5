# An empty node took notice of another cluster's write, and then stopped all of its own

State: mended
Class: faults
Found by: a second reader

**How it showed.** From reading, and then in the simulation. A node is killed, emptied, and started for another cluster with the same
credentials, while the first still has it as up. All nodes of the second then said that their catalog had gone back in time.

**Cause.** A request for another cluster is ignored only by a node that knows its own. This one remembered the stranger's count of changes, found
its catalog behind that, and wrote so into it.

**Fix.** A node that knows no cluster yet declines notices (`node.rs`). It has no lease, so it could confirm none anyway.

**Test.** `an_empty_node_takes_no_notice_of_the_cluster_that_had_its_address_before` in `simulation::catalogs`.

**Cost.** None.
