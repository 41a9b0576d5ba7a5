# A retiring node whose reads failed for a time left with the only copies

State: mended
Class: lost
Found by: a second reader

**How it showed.** A second reader retired the three holders of a shard while their reads gave EIO. All three exited, and the table was gone.

**Cause.** A file that cannot be read counts as missing, and a node did not wait to hand over what it did not have.

**Fix.** Every file on its disk, also in quarantine, keeps the node from being drained until it has its copies elsewhere.

**Test.** `retiring_nodes_stay_while_they_cannot_read_what_only_they_have` in `cluster/src/simulation/keeping.rs`.

**Cost.** A node cannot retire while it has an unreadable or damaged file that no other node has, until that table is dropped.
