# A store that turned up in another folder was emptied, and two nodes could share one

State: mended
Class: lost
Found by: a second reader

**How it showed.** Found by reading. With `store` on a disk of its own, a node started on it although the folder around it was
new, or was that of another cluster. To that catalog the segments are garbage. And two folders whose `store` led to one place ran
side by side, so that one file would count as two copies, and be shed by the node that was no holder.

**Cause.** The claim and the lock were those of the folder, and the store had none.

**Fix.** The store bears the claim of its cluster too, and is locked itself (`disk/folder.rs`). Either claim keeps a node from
founding a cluster or believing another, and two that differ keep it from starting. An older store is claimed at the next start
that has room for it.

**Test.** `a_store_is_judged_only_by_its_own_catalog` and `two_nodes_never_share_a_store` in `cluster/tests/it/alone.rs`.

**Cost.** One more small file, `store/cluster-id`. On a file system that cannot lock a folder, the store stays unlocked.
