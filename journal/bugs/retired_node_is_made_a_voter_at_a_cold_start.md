# A node that was retired while it was dead boots with the others after a power cut

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** The recovery makes it a voter, and it never exits. `whatif.nodes` does not list it, and a member stays without a vote. `under_replicated`
stays 1, and `recover` ends with "The catalog still lacks voters. Stop no node". Under `whatif cluster up` the same has `up` wait for that node until it gives
up.

**Cause.** until it has read the map, a leader gives votes to whoever calls (`candidates` in crates/cluster/src/voters/leader.rs), seeds first. `seat` then has
a member go if the map has it as retiring, but not if the map lacks it. So `Node::retired` waits for ever to be `relieved`. Only a node that is done with its
files within a second or two leaves before its promotion. The control starts the same disk beside the running cluster.

**Fix.** None yet.

**Test.** `bugs/long/faults/retired_node_is_made_a_voter_at_a_cold_start.py`, which is expected to fail.
