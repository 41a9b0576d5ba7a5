# Long linear sums take about three times as long as in 0.2.3

State: open
Class: slow
Found by: timing Larkspur against b3086fd

**How it shows.** A scenario that changes most of millions of terms of a plain sum, such as `revenue.everything`, takes [about three times as long](../evaluator.md#all-the-changes-together).

**Cause.** The compiled pass goes over a chunk about twenty times, where the linear kernels that it replaced went four times ([the design](../cells.md)).

**Fix.** None yet.

**Test.** `make speed`.
