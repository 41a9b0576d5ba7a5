# While another user floods three nodes, a third of the scenarios about four listed customers get 53000

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Those about one never do. Each takes a millisecond. With the default of four shards a node, a quarter of all shards is 3 keys on three nodes,
and 5 on five.

**Cause.** `Gatherer::gather_with` in cluster/src/gather/gatherer.rs books light work as `is_wide` by its share of the shards (`BOOKED_FROM_ONE_IN`), however
few keys it names.

**Fix.** None yet.

**Test.** `bugs/long/refused/scenario_about_four_customers_is_shed.py`, which is expected to fail.
