# Retiring nodes that paused were struck off, and exited with the only copies

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Three holders of a shard were retired, and paused for twenty seconds.

**Cause.** The controller struck off a retiring node that was down and had no shards on the map, which it loses before any copy is made. The node took being off the map for being drained.

**Fix.** A node is struck off only if it says that it is drained, or if every holder says in its heartbeat that it has all that it owes by the present map. A node that finds itself off the map still has others take whatever lacks copies before it exits.

**Test.** `silent_nodes_are_not_struck_off_while_a_copy_is_missing` in `cluster/src/simulation/keeping.rs`. Also `copies_are_kept_under_faults_that_last`.

**Cost.** A dead node stays listed until repair is done, and so for as long as any file is lost for good, or any holder runs 0.2. Heartbeats have a new optional field.
