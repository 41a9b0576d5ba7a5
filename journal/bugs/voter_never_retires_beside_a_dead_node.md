# On six nodes with one dead, a voter that is retired never leaves, and nothing says what it waits for

State: open
Class: faults
Found by: a tester (a model) of zones and etcd

**How it showed.** The command was accepted, and the shards went within seconds. The node then stayed `draining`, with its vote.

**Cause.** `succession::next_step` removes a leaving voter only while more than five work. The dead node counts towards those that are wanted, and there is no successor.

**Fix.** None yet. Count only the nodes that can vote, or else refuse and say why.

**Way round.** Retire the dead node first.

**Test.** `bugs/open/faults/voter_never_retires_beside_a_dead_node.py`.

**Cost.** None.
