# A retired node that wakes to find itself off the map gives `WI002` at once, and not after the timeout

State: open
Class: faults

**How it showed.** `retiring_nodes_paused`, on five nodes with seed 10013, at b43facf.

**Cause.** `ScratchWrites::begin` calls that state unreachable. The node is about to stop, for which the code is `57P01`.

**Fix.** None has been tried. The statement has no effect, and is safe to send to another node.

**Test.** `bugs/open/faults/struck_off_node_refuses_at_once.py`, which is expected to fail.

**Cost.** None.
