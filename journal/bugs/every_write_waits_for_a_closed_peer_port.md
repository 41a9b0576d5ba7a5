# If a firewall closes one node's `--peer` port, every write on the others takes over ten seconds

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** One node of six took no calls, but could make them. After 100 s each insert on another still took 10 to 20 s, and its log said nothing of its neighbours.

**Cause.** It keeps getting a lease, and no node can bring it a notice. Its watchdog judges only the calls that it makes itself, so it never steps aside.

**Fix.** A node that few have called lately asks its neighbours to call it back. If two of them keep trying in vain, and fewer nodes get through, it waives its lease and says why in its log. It then loses its shards, as one that is cut off does. It stays if the others are too few for a commit: at first it did not, and on three nodes its own inserts got `40003`. The controller checks that too, for one node at a time, or two of four would both step aside.

**Test.** `nodes_that_take_no_calls_step_aside…` in `cluster/src/simulation/stepping_aside.rs`, and `bugs/timed/every_write_waits_for_a_closed_peer_port.py`.

**Cost.** None while the node is called.
