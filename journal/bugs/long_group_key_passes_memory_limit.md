# `GROUP BY` on a long text took nodes to many times their memory

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Two texts of 500 KB, as a key of 100,000 groups, ended the node.

**Cause.** The text was copied for each group of a batch.

**Fix.** A long text is copied once for a batch, whose rows point at it. Groups that spill are cut into bounded batches first.

**Test.** `governing::one_long_value_for_many_rows_does_not_pass_the_limit`.

**Cost.** None.
