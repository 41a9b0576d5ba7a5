# Writes wait a second or two when a voter limps

State: open
Class: slow
Found by: the promise check

**How it showed.** With [the same wait for a voter that stops](writes_wait_for_a_stopped_voter.md): the longest insert took 2.0 s, against 0.6 s with all up.

**Cause.** A write waits until the catalog has five voters that are caught up. One that limps is not, and nothing gives warning, so its successor cannot come first.

**Fix.** None. Acknowledging on four voters would leave a catalog that does not survive two more losses.

**Test.** `bugs/long/slow/writes_wait_for_a_limping_voter.py`. `bugs/checks/writes_beside_a_node_that_stops_or_limps.py` bounds the wait.

**Cost.** None.
