# Many nodes that start at once keep the first voter from adding a second

State: mended
Class: faults
Found by: a run on 1,000 machines

**How it showed.** 999 nodes of one core had one voter two minutes after the founding. On one machine, 80 nodes do the same to an etcd with 9% of a core.
After 60 s it was still alone, and rejected about 7 abandoned handshakes a second. With all but the seeds paused, four voted by then.

**Cause.** Every node calls the first etcd as soon as it is founded, gives up a handshake after 5 s, and begins another at once. etcd still works on the old ones.
The founder's own calls, by which it would add a voter, wait among them and are given up after 5 s too.

**Fix.** Only voters and [delegates](../delegates.md) call etcd, and a node without a map goes through a voter's node, which batches the calls. A handshake that has begun is seen through,
and the voters are in place before the others join.

**Test.** `bugs/mended/clusters/nodes_that_start_at_once_never_form.py`, which asks that all serve and take a write, and `simulation/crowds.rs`.

**Cost.** One more hop on each call to the catalog.
