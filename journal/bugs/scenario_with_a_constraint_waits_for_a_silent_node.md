# A declared scenario that a CHECK or a key has to judge waits 4.5 s for one silent node, and 9 s for two

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** The scenario takes some milliseconds. A node is paused, as by a power cut or a cut cable, and it takes 4.5 s. The same scenario on the same
rows is as quick as before if the constraint is NOT ENFORCED. Any table with over 50,000 rows a node will do.

**Cause.** `run` in constraints/src/search.rs calls `Dataflow::run` with the session's own dataflow, which is not `is_awaited`. So the check's scan is
`LatencyClass::Batch`: it is not hedged, and a silent node is noticed after seconds. The same was mended for subqueries
(scenario_with_subquery_waits_for_a_silent_node).

**Fix.** None yet.

**Test.** `bugs/long/faults/scenario_with_a_constraint_waits_for_a_silent_node.py`, which is expected to fail.
