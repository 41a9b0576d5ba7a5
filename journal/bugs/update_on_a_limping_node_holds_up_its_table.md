# A limping node's `UPDATE` holds up that table's writes on all nodes

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** Updates on a sound node took many seconds, while a client of a `limping` one updated the same table.

**Cause.** [The earlier fix](writes_wait_for_the_commit_of_a_lossy_node.md) covered a commit's reservations, and not the precedence that a statement claims when it keeps conflicting.

**Fix.** Both are asked for through `Cluster::ask_to_wait`, which a node that has stepped aside does not send.

**Test.** `a_node_that_has_stepped_aside_reserves_nothing` in `tables/src/turns.rs` holds that function. `bugs/timed/update_on_a_limping_node_holds_up_its_table.py` has real processes.

**Cost.** The limping node's own update of a busy table took 138 s.
