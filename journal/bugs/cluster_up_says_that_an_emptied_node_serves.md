# `cluster up --nodes 1` on an emptied node prints "1 nodes serve" and exits with 0, though the node refuses every client

State: mended
Class: faults
Found by: a tester of the fixes of loads (a model)

**How it showed.** In 0.6 it founded a cluster. It returns after 6 s, and says nothing of `init`.

**Cause.** crates/whatif/src/clustering/local.rs, `await_service`, only opens a TCP connection, which a waiting node accepts in order to refuse it.

**Fix.** `up` waits until each node's folder names a cluster, and its port is open. Meanwhile it shows the log, which asks for `init`.

**Test.** `up_founds_no_second_cluster_on_emptied_disks` in `cold_starts.rs`.

**Cost.** None.
