# A node that limps was struck off before it had retired

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** It left `whatif.nodes` within seconds, with rows on its disk, and its running load failed.

**Cause.** The controller took every node that is not up for a silent one.

**Fix.** One that limps stays on the map until it says that it leaves, or its heartbeats stop.

**Test.** `a_node_that_limps_as_it_retires…` in `cluster/src/simulation/keeping.rs`, and `bugs/timed/limping_node_is_struck_off_before_it_has_retired.py`.

**Cost.** None.
