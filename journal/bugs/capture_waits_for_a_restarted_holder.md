# A capture, refresh or clone waits without a bound for a restarted holder to read its disk

State: open
Class: faults
Found by: a second reader of changed checks

**How it showed.** It was read in the code, when [a test stopped timing that wait](../changed-checks.md).

**Cause.** It is the price of [an earlier fix](capture_counts_an_unread_copy.md): a holder that has restarted reads each pinned file before it vouches for it.

**Fix.** None yet. Past a bound, the commit could have another node take a copy.

**Way round.** Set `statement_timeout`.

**Test.** None. It needs a holder with gigabytes to read, or a disk that reads slowly.

**Cost.** None.
