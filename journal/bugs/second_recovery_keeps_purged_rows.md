# A second recovery kept purged rows on the disks, if a node had missed both

State: mended
Class: security
Found by: a reader (a model) of the manual, which told the operator to purge again

**How it showed.** In the simulation, with a transaction that held the rows until the second recovery.

**Cause.** For such a node the controller kept every superseded manifest, however old.

**Fix.** It keeps only those that were superseded after the last purge, which now also notes its end.

**Test.** `a_second_recovery_keeps_nothing_that_was_purged_before_it` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
