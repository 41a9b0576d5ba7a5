# `whatif cluster up --nodes 1` on its old folder founds a second, empty cluster if its node's disk was emptied, though its roll names the cluster's other nodes

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** A cluster of one is grown to five with the credentials of `up`, as docs/recovery.md foresees. All stop, the first node's folder is emptied,
and `up` is run. It says "1 nodes serve". The table is gone, and a new one of its name takes rows that the other four nodes will never have. Control: the node's
own command from cluster.json, on the same empty folder, founds nothing.

**Cause.** `await_service` (crates/whatif/src/clustering/local.rs) sends `init` at every start of fewer than three nodes. It looks neither at `is_fresh` nor at
the roll.

**Fix.** `up` sends `init` only at a folder's very first start. The roll would not do: a node that was started with a copy of the credentials is not on it. A file that marked
an unfinished founding was tried first, and [left a gap](interrupted_first_up_founds_a_second_cluster_later.md).

**Test.** `up_founds_no_second_cluster_on_emptied_disks` in `cold_starts.rs`.

**Cost.** To begin anew with one or two nodes, remove the whole folder or send `init`.
