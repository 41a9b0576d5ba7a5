# A declared scenario with a subquery waited 8 s for two silent nodes

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** It took 30 ms with all up.

**Cause.** A scan of a table was taken for work that nobody waits for, since it is dear.

**Fix.** Who waits is told apart from what it costs: every stage of a scenario is interactive (`Dataflow::is_awaited`).

**Test.** `bugs/mended/clusters/scenario_with_subquery_waits_for_a_silent_node.py`.

**Cost.** A rerun's lagging shards are now hedged too, and on a very busy cluster its shuffle can be begun again up to
three times.
