# The lab's power cut could zero a file that had been synced

State: mended
Class: checks
Found by: a tester (a model) of the promises

**How it showed.** A voter's small file was all zeros after a blackout (seed 910274). With no node at all, 699 of 2,505 files that had been synced and renamed were.

**Cause.** The disks were mounted with `discard`. Presumably ext4 discards the blocks that its last transaction has freed, even if the shutdown has aborted that.

**Fix.** They are mounted without it. None of 1,824 files was then zeroed.

**Test.** That trial, which was not kept.

**Cost.** A disk's image does not shrink, and can take 2 GiB.
