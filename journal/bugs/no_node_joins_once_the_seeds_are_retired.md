# Once every seed has been retired, a new node with the same `--seeds` never joins

State: mended
Class: faults

Found by: a tester

**How it showed.** Each of three nodes was replaced in turn. A further node at a new address then waited for ever, and nothing said why.

**Cause.** An empty node knows only its seeds, and the cluster does not know the node's address. Neither can call the other.

**Fix.** `whatif cluster retire` leaves the voters' addresses in its credentials folder, which is all that a new node gets besides its flags (`cluster/src/etcd/forwarding.rs`). Two clusters may share
that folder. So a node follows only the lines of its own seeds, only while none of them answers, and only to a cluster with the id that the line names.

To refuse to retire the last seed would also keep the promise, but would stop a renewal of machines that works today.

**Test.** `bugs/mended/clusters/no_node_joins_once_the_seeds_are_retired.py`.

**Cost.** Such a node joins 6 s later. One whose copy of the credentials is older than the retirements has no way to the cluster, and still logs that it needs a living seed.
