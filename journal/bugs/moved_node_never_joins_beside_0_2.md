# A node that was upgraded and moved never joined while its seeds ran version 0.2

State: mended
Class: faults

Found by: a tester of [the fix that caused it](restore_drill_takes_the_originals_rows.md). No release had it.

**How it showed.** The node had a new `--peer` and its old `--seeds`, two of which were living nodes. It waited for ever, and said to add a living node.

**Cause.** It waited for a seed to name its cluster, which version 0.2 does not do.

**Fix.** A seed that named no cluster counted if it knew a voter that the folder knew too. That is gone again, since versions no longer run side by side.

**Test.** None.

**Cost.** None. If every voter has been replaced since the folder last ran, it still waits until a seed is upgraded.
