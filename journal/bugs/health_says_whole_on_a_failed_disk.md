# The node with a failed disk said that no copy was missing

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** `whatif.health` gave 0 on that node, and more on the others.

**Cause.** It could store no new manifest, and did not count those that it could not read.

**Fix.** A node reads from others what its disk cannot take, and a manifest that it still cannot read counts as missing.

**Test.** `a_node_whose_disk_has_failed_does_not_call_the_cluster_whole` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
