# A node that had been struck off gave `WI002` at once, for a shuffle

State: mended
Class: faults
Found by: the promise check

**How it showed.** A retiring node woke from a pause, off the map, and took a `REFRESH CAPTURE` before it stopped.

**Cause.** It can begin no scratch write, and called that unreachable data, which may be said only after `unreachable_timeout`.

**Fix.** The error is `57P01`, as for any node that is stopping.

**Test.** The episode `retiring_nodes_paused` of the promise check, which met it with seed 10013 on five nodes. It needs a race, so no quick test shows it.

**Cost.** None.
