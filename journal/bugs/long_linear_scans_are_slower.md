# Long linear sums take about half as long again as in 0.2.3

State: open
Class: slow
Found by: timing Larkspur against b3086fd

**How it shows.** A scenario that changes most of millions of terms of a plain sum, such as `revenue.everything`, takes [1.4 to 2.2 times as long](../machine-code.md#against-023).

**Cause.** The terms were summed up into a coarser level's first, and over half of the time went to finding cells and making a group of each.

**Fix.** Machine code took it down from three times, and [cheaper cells](../long-scans.md) to 1.25 and 1.4. Such a scan is now one pass, which took a sixth to a third less in a replay. Whole requests have not been timed since.

**Test.** `make speed`.
