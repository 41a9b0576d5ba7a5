# On three nodes in three zones, the loss of one has every query that shuffles refused, after 50 s

State: open
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** A join off the key, a `count(DISTINCT)` and a rerun of that join, on five million rows, each got `WI002`: "only 2 of the 3 nodes needed for its copies are reachable".

**Cause.** A shuffle stages its scratch segments as a commit does, and `Replicator::replicate` demands three copies.

**Fix.** None yet. Scratch files should take the copies that can be had.

**Way round.** Run four nodes or more.

**Test.** `bugs/open/faults/shuffle_is_refused_on_three_nodes_with_one_down.py`.

**Cost.** None.
