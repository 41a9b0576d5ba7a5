# A retired node that woke to find itself off the map gave `WI002` at once, and not after the timeout

State: mended
Class: faults
Found by: the promise check

**How it showed.** `retiring_nodes_paused`, on five nodes with seed 10013, at b43facf.

**Cause.** `ScratchWrites::begin` called that state unreachable.

**Fix.** The node is about to stop, so the code is `57P01`.

**Test.** `bugs/mended/struck_off_node_refuses_at_once.py`.

**Cost.** None.
