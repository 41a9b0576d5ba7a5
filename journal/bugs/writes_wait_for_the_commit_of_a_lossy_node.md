# A node that has stepped aside for its lossy links still holds up the writes to a table that its own clients write

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** Beside a `limping` zone an insert took 0.05 s. While a client of that zone wrote the same table, some took 7 to 19 s.

**Cause.** Its slow commit keeps losing, so `Turn::take` in `tables/src/turns.rs` reserves the table on all nodes, for up to 10 s an attempt.

**Fix.** A node that has stepped aside reserves nothing.

**Test.** `a_node_that_has_stepped_aside_reserves_nothing` in `tables/src/turns.rs`. `bugs/timed/writes_wait_for_the_commit_of_a_lossy_node.py` has real processes.

**Cost.** A write through a limping node can keep losing to other nodes' writes to its table, and then gets `40001`.
