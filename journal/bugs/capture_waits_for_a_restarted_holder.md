# A capture, refresh or clone waits without a bound for a restarted holder to read its disk

State: mended
Class: faults
Found by: a second reader of changed checks

**How it showed.** It was read in the code, when [a test stopped timing that wait](../changed-checks.md).

**Cause.** It is the price of [an earlier fix](capture_counts_an_unread_copy.md): a holder that has restarted reads each pinned file before it vouches for it.

**Fix.** After four seconds a second attempt has other nodes take the slow holder's copies, while the first goes on waiting. Whichever finds three verified copies of everything first will do (`despite_slow_holders` in `cluster/src/commit/write.rs`).
The commit still takes as long as the quicker of the two. With three or more slow holders, or too few other nodes, it only waits.

**Test.** `a_pin_has_others_take_the_copies_that_a_holder_is_slow_to_reread` in `cluster/src/simulation/trees.rs`, and `bugs/timed/capture_waits_for_a_restarted_holder.py`.

**Cost.** Such a commit may copy files that are shed again once the holder has read its own.
