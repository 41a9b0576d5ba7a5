# A shuffling read was refused when two disks were emptied in turn and a third node was killed

State: open
Class: faults
Found by: the promise check

**How it showed.** Once, in seed 9507 of `bugs/history.py` on seven nodes, at a load average of over 200. A sound node
gave `WI002` after 16 s: no intact copy of a segment was reachable. The read began as the cluster became whole after one
emptied disk, and met a second and a killed node. Nothing was lost or wrong.

**Cause.** Unknown. The segment may have been one that repair does not restore, such as a shuffle's, with its copies on
just those three nodes.

**Fix.** None was tried. The statement can be sent again.

**Test.** That seed, which does not replay exactly. There is no script.

**Cost.** None.
