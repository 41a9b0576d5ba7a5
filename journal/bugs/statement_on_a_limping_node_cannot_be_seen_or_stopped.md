# The statements on a node that limps could not be listed or stopped

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** `pg_stat_activity` left them out, `pg_cancel_backend` gave false, and a load went on to commit.

**Cause.** `Cluster::broadcast` asked only the nodes that are up.

**Fix.** It also asks those that limp, and its own node. A commit that asks others to wait still asks only those that are up.

**Test.** `bugs/timed/statement_on_a_limping_node_cannot_be_seen_or_stopped.py`. `a_node_that_has_stepped_aside_reserves_nothing` in `tables/src/turns.rs` checks that a node asks itself.

**Cost.** Such a listing waits for a node that limps.
