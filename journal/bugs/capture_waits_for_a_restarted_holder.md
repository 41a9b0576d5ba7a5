# A capture, refresh or clone waits without a bound for a restarted holder to read its disk

State: open
Class: faults
Found by: a second reader of changed checks

**How it showed.** It was read in the code, when [a test stopped timing that wait](../changed-checks.md).

**Cause.** It is the price of [an earlier fix](capture_counts_an_unread_copy.md): a holder that has restarted reads each pinned file before it vouches for it.

**Fix.** None was tried. Past a bound, the commit could have another node take a copy. But that reads the same bytes and writes them too, so it gains only beside a disk that reads slowly, and nothing once all nodes have restarted.

**Way round.** Set `statement_timeout`, which [now stops the wait](capture_cannot_be_stopped_while_a_holder_reads.md).

**Test.** `bugs/open/faults/capture_waits_for_a_restarted_holder.py`, which slows the holder's reads.

**Cost.** None.
