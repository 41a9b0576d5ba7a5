# While the node whose voter leads is frozen, no voter is replaced

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Its etcd went on leading. Two other voters restarted, were never let back, and writes stopped.

**Cause.** Only the leader's own node tends the members.

**Fix.** Any voter takes the lead from one whose node is marked down and does not answer. A restarted voter also needs no leader's node to
return.

**Test.** `bugs/mended/clusters/frozen_leader_node_stops_writes.py`.

**Cost.** None.
