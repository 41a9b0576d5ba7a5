# An emptied node that shared no seed with its cluster waited, and did not say for what

State: mended
Class: faults
Found by: not recorded

**How it showed.** It [stays out](empty_node_is_drawn_into_another_cluster.md) until it is given the cluster's seeds, and its log did not name that remedy.

**Cause.** It ignored the voters' calls in silence.

**Fix.** An empty node that has waited for 6 s, and is called by a running catalog with other seeds, logs the `--seeds` with which it would join that.

**Test.** `an_empty_node_that_waits_beside_a_catalog_with_other_seeds_tells_the_operator`.

**Cost.** None.
