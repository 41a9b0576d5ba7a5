# On six nodes with one dead, a voter that is retired never leaves, and nothing says what it waits for

State: mended
Class: faults
Found by: a tester (a model) of zones and etcd

**How it showed.** The command was accepted, and the shards went within seconds. The node then stayed `draining`, with its vote.

**Cause.** `succession::next_step` removes a leaving voter only while more than five work. The dead node counts towards those that are wanted, and there is no successor.

**Fix.** When no successor has been in sight for 10 s, the voter goes if the others can take writes ([who can do the job](../who-can-do-the-job.md)). Otherwise the leader's log names the remedies.

**Test.** `a_voter_retires_beside_dead_nodes_if_the_others_can_take_writes` in `simulation/voting.rs`.

**Cost.** The catalog then has four voters until a node comes, as health shows.
