# The test of dying relays can end before one of them has shards again

State: mended
Class: checks
Found by: CI, in `two_relays_die_under_a_shuffle_and_under_an_insert`

**How it showed.** After twenty inserts, one of the two nodes that were to die in them still lived. No answer was wrong.

**Cause.** The test's first half kills both. While it restarts one and waits for health, the other is taken for lost. That one then returns without shards, so health is whole at once,
and as the manual says it gets shards only after ten seconds. The twenty inserts raced those seconds. Four runs on a busy machine needed 8, 10, 11 and 13, and a quicker machine needs more.

**Fix.** The test waits until every node is up and has shards. It still allows twenty tries. Two other tests that need work to reach a restarted node wait likewise:
`a_node_that_dies_costs_a_shuffle_only_the_round_that_it_meets` and `other_nodes_log_a_statement_under_the_same_id`.
A second reader (a model) found all three as strict as before, and looked for other races in the tests. Three unlikely ones now await what they need: the second node that is behind in
`time_zones.rs`, the held request in `workbench.py`, and the failed request in `workbench_https.py`.

**Test.** That test.

**Cost.** None.
