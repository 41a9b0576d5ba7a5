# A capture got `WI002` at once if no node told how much room it has

State: mended
Class: faults
Found by: the promise check, seed 940002

**How it showed.** A replaced machine woke up, and refused a `CREATE CAPTURE` after 0.022 s, with "no node is reachable".

**Cause.** The nodes were asked for their free bytes only once.

**Fix.** They are asked until `unreachable_timeout` has passed.

**Test.** `a_node_that_nobody_tells_of_free_room…` in `cluster/src/simulation/senders.rs`.

**Cost.** None.
