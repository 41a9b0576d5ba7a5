# Every write waited for two nodes behind one firewall

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** Inserts on the other five took ten seconds each.

**Cause.** A node [stepped aside](every_write_waits_for_a_closed_peer_port.md) only if nobody called it, and the two called each other.

**Fix.** It does so if the neighbours that cannot call it are more than the nodes that do.

**Test.** `nodes_that_take_no_calls_step_aside…` in `cluster/src/simulation/stepping_aside.rs`.

**Cost.** None.
