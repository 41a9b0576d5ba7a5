# With two of three nodes dead, `/metrics` goes on saying that all is whole

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** The survivor gave `whatif_nodes_up 3` and `whatif_under_replicated 0` for as long as the loss lasted.

**Cause.** If the health could not be had, its gauges kept their last values.

**Fix.** They are made for each scrape, and left out if unknown. `whatif_catalog_reachable` is then 0.

**Test.** `operations::a_health_that_cannot_be_had_is_not_repeated`.

**Cost.** None.
