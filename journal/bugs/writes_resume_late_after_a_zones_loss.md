# Writes once took 42 s to resume after a zone's loss

State: open
Class: faults
Found by: the promise check, seed 40003

**How it showed.** The promise is 30 s. [Other runs](../promise-runs.md) took 12 and 13.

**Cause.** It took 9 s to choose a successor, which needed 21 s to catch up on a starved core. Then each write waited 10 s for a fifth voter.

**Fix.** None yet. A write should not wait its whole timeout for a voter that is not near. But that wait is what lets the catalog survive two more losses once a write is acknowledged, so it was not shortened.

**Test.** None. It has shown once, on starved cores. A script would have to slow a new voter just so much, and would take over a minute.

**Cost.** None.
