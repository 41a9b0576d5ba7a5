# With two of three nodes dead, `/metrics` goes on saying that three are up and that no copy is missing

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** The survivor gives `whatif_nodes_up 3` and `whatif_under_replicated 0` for as long as the loss lasts.

**Cause.** When health cannot be had, `metrics` in `server/src/http/monitoring.rs` leaves the gauges at their last values.

**Fix.** None yet. Make the gauges anew for each scrape, and leave out what is not known.

**Way round.** Alert on `whatif_catalog_reachable` too.

**Test.** `bugs/open/wrong/metrics_say_whole_with_most_nodes_dead.py`.

**Cost.** None.
