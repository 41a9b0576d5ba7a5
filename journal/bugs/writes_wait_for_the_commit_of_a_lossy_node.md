# A node that has stepped aside for its lossy links still holds up the writes to a table that its own clients write

State: open
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** Beside a `limping` zone an insert took 0.05 s. While a client of that zone wrote the same table, some took 7 to 19 s.

**Likely cause.** Its slow commit keeps losing, so `Turn::take` in `tables/src/turns.rs` reserves the table on all nodes, for up to 10 s an attempt.

**Fix.** None tried. A node that has stepped aside could be denied reservations, but its own writes might then never win.

**Way round.** Send no writes to a node that limps.

**Test.** `bugs/open/faults/writes_wait_for_the_commit_of_a_lossy_node.py`.

**Cost.** None.
