# A restore that is tried out at a dead node's address, on an etcd of its own, makes the original answer with its rows

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** With `--etcd`, one node of four is stopped and not retired. Three nodes run on a copy of etcd, with the same credentials, and one of them at the stopped node's `--peer`.
After an `UPDATE` there, the original's nodes give the updated rows, and then refuse writes.

**Cause.** [The fix for other addresses](etcd_drill_answers_for_the_original.md) took a notice from any address in the map, where a dead node stays until it is retired.

**Fix.** A request [names its sender's incarnation](../asking-the-operator.md), which must have a heartbeat in the receiver's own catalog
(`cluster/src/transport/senders.rs`). Any other process gets no answer.

**Test.** `simulation::senders`, and `bugs/mended/clusters/etcd_drill_at_a_dead_nodes_address.py`.

**Cost.** The first request from a process waits for one read of the catalog, and 200 ms at most.
