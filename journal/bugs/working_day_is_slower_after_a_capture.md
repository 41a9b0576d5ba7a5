# On twelve nodes, Larkspur's scenarios are slower than in 0.2.3, above all just after capturing

State: open
Class: slow
Found by: timing the working day against b3086fd and b17ffdd

**How it shows.** In the first seconds the mix took [three to five times the processor time](../baseline.md) on one machine, and 1.5 times on another. Warm, it took 15% more there.

**Cause.** Not isolated. Levels and baselines are made in those seconds, and [long linear sums](long_linear_scans_are_slower.md) are slower.

**Fix.** None yet.

**Test.** `python -m speed day --against b3086fd`.
