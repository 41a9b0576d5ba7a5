# A sound node took itself for cut off when half of a small cluster's disks stalled, and gave the catalog's lead away

State: mended
Class: faults

Found by: reading the fix of [`cut_off_node_is_given_shards`](cut_off_node_is_given_shards.md)

**How it showed.** In the simulation, with one of two disks stalled, or two of four. After 20 s each sound node logged that its neighbours would take
its shards, and offered the catalog's lead to another voter, which can be a stalled one. No shard left a sound node.

**Cause.** A node with a stalled disk keeps its lease and answers nobody. To the others that looks just like a cut link.

**Fix.** The lead is handed over only if three or more neighbours are silent, which two faults of theirs cannot explain. With fewer, the log names both causes.
The node still calls itself unsteady, since it may really be cut off. That moves nothing if it is not: shards move only while three nodes are well.

**Test.** `sound_nodes_keep_their_shards_and_the_lead_when_half_of_the_disks_stall` in `cluster/src/simulation/keeping.rs`.

**Cost.** A leader that is really cut off from just one or two nodes, which are most of its group, keeps the lead.
