# Long linear sums take about half as long again as in 0.2.3

State: open
Class: slow
Found by: timing Larkspur against b3086fd

**How it shows.** A scenario that changes most of millions of terms of a plain sum, such as `revenue.everything`, takes [1.4 to 2.2 times as long](../machine-code.md#against-023).

**Cause.** Over half of the time goes to finding cells and making a group of each. The linear kernels of 0.2.3 had those as stored runs.

**Fix.** Machine code took it down from three times. Stored cells are untried.

**Test.** `make speed`.
