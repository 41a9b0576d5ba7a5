# A shuffling read was refused when two disks were emptied in turn and a third node was killed

State: mended
Class: faults

Found by: the check under faults

**How it showed.** Once, in seed 9507 of `bugs/history.py` on seven nodes, at a load average of over 200. A sound node
gave `WI002` after 16 s: no intact copy of a segment was reachable. The read began as the cluster became whole after one
emptied disk, and met a second and a killed node. Nothing was lost or wrong.

**Cause.** Repair and `whatif.health` went by names. So two kinds of segment that a statement needs were kept from collection, but neither
repaired nor counted: those of a version that was superseded after the statement began, and those of its shuffles. The cluster
called itself whole while they had two copies, and two more losses took the last. To supersede a version even made its missing copies vanish from the count.

The simulation gives that very error for both kinds. The run's records are gone, so which it met is unknown. Its order of events fits a superseded version.

**Fix.** The node that runs the statement knows what it reads (`Replicator::being_read`). It counts the missing copies of that in its audit, and its repair
has them made. It leaves out what has no copy left, so that a lost table which is dropped counts no longer.

**Test.** In `cluster/src/simulation/reading.rs`: `a_superseded_version_is_repaired_while_it_is_read`, `a_shuffle_is_repaired_while_it_is_read`,
`a_version_that_is_read_is_repaired_though_nobody_asks_for_the_clusters_health` and `superseding_a_version_that_is_read_does_not_make_the_cluster_whole`.

**Cost.** A node asks the holders about such segments in each audit, and in each pass of repair but the first that finds them. After a loss it copies some that
are garbage a moment later. An audit just after a drop or a replacement takes a heartbeat.
