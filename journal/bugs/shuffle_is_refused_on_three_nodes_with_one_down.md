# On three nodes in three zones, the loss of one has every query that shuffles refused, after 50 s

State: mended
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** A join off the key, a `count(DISTINCT)` and a rerun of that join, on five million rows, each got `WI002`: "only 2 of the 3 nodes needed for its copies are reachable".

**Cause.** A shuffle stages its scratch segments as a commit does, and `Replicator::replicate` demands three copies.

**Fix.** A shuffle's segments get three copies if they can, and else those that can be had. Commits and temporary tables need three, as before.

**Test.** `only_a_shuffles_rows_do_with_two_copies` in `simulation/staging.rs`.

**Cost.** None.
