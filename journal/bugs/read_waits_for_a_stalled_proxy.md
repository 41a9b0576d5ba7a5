# In a cluster of several groups, one stalled disk held reads up for 15 s

State: mended
Class: faults
Found by: the simulation

**How it showed.** Seed 287 of the first draft of `simulation/assortment.rs`, on 26 nodes.

**Cause.** A manifest enters each group through one node, which is asked to keep it. That node answered pings while it waited for
its disk, so the readers waited until its watchdog made it fall silent.

**Fix.** Its look at the disk counts as a read for the pulse, and a reader waits for it one second, and one more for each
megabyte, before it asks the holders (`replication/fetch.rs`).

**Test.** `a_read_does_not_wait_for_a_stalled_disk_through_which_a_manifest_would_enter_its_group` in `simulation/reading.rs`.

**Cost.** If that node is merely so slow, its whole group goes to the holders.
