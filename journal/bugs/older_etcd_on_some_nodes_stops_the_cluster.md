# An older etcd on some nodes stops the cluster, and no log says why

State: mended
Class: faults
Found by: a tester (a model)

**How it showed.** The first seed had etcd 3.5, and the others 3.4. They were added, exited and were removed, without end. Their logs pointed to `voter/etcd.log`, which each attempt emptied. One of three nodes that restarts with an older etcd stops all writes in the same way.

**Cause.** etcd raises a catalog's version to that of its oldest member, never lowers it, and exits under a higher one. The seed was at first the only member.

**Fix.** When etcd exits for that reason, the node logs its version and the cure. The manual says that the versions must agree. Once they do, the cluster starts without a restart.

**Test.** `bugs/mended/older_etcd_on_some_nodes_stops_the_cluster.py`. Its older etcd is a copy of 3.4 that calls itself 3.3, so the exit and its words are etcd's own.

**Cost.** Such a node still cannot vote, and only its own log says so. On three nodes, writes get `WI002` until its etcd is replaced.
