# The present voters throw the true catalog away for one that three former voters have resumed

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** After a power cut the three came back first. The other four then discarded their logs and joined them.

**Cause.** Memberships were ordered by index, which means nothing between two histories, and logs were discarded unseen.

**Fix.** Each leader notes its reign in the catalog, so a history can be proved to lack a mark. No node follows such a history, and its
voters stop for good when they hear of the later mark. The true voters then resume. A log is deleted only if the catalog is known to have
all of it, and is set aside otherwise. While there is no leader, nodes without a vote call on the former voters too.

If both histories have acknowledged writes, the one with the later mark goes on, and the other's witnesses stay out, keep their logs and say
so.

**Test.** The tests of `voters/history.rs` and `voters/witness.rs`, and `bugs/mended/clusters/present_voters_yield_to_three_former_ones.py`.

**Cost.** One write to etcd for each election. Up to two logs that were set aside stay in a node's folder.
