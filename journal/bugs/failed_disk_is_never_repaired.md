# The copies on a failed or full disk were never made again while its node ran

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** A disk died under a running node, and its shards stayed on two copies.

**Cause.** Only silence moved shards, and repair fetched only to the holder itself.

**Fix.** A watchdog probes the disk, and heartbeats call the node unsteady until it has worked for 8 s. One that stays so for 22 s is *ailing*, and loses its shards. A holder that cannot store a copy has a substitute keep it. A full node keeps its shards, since to move them would only fill the next.

**Test.** `a_node_that_answers_but_cannot_keep_its_copies_is_relieved_of_them` in `cluster/src/simulation/keeping.rs`. Also `copies_are_kept_under_faults_that_last`.

**Cost.** One small synced write every 2 s on each node of a cluster. The map and heartbeats have new optional fields.
