# If the first `cluster up --nodes 1` is interrupted just after its `init`, the node serves on, and a later `up` on its emptied disk founds a second cluster

State: mended
Class: lost
Found by: a tester of the fixes of loads (a model)

**How it showed.** So does 0.6. Ctrl-C ends `up`, but not its node, which takes rows. After its disk is emptied, `up` serves an empty cluster without being
asked.

**Cause.** crates/whatif/src/clustering/local.rs, `await_service`, removes `founding` only once the nodes serve, and not as soon as `init` has been answered.

**Fix.** The file `founding` is gone. `up` sends `init` only in the run that makes the folder's description.

**Test.** `up_founds_no_second_cluster_on_emptied_disks` in `cold_starts.rs`.

**Cost.** A first `up` of one or two nodes that is stopped before its `init` needs that command by hand.
