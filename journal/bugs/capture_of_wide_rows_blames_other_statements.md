# A statement that ran alone was told that others held its memory

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** On idle nodes of 256 MiB, a capture of 104 columns under `ALLOW (ALL)` got `53200` with "other statements hold what this one needs".

**Cause.** A statement of modest size that could not start again was called crowded out, without a look at whether any other held memory. Here the node's own needs had taken the room.

**Fix.** It is called so only if the others together hold enough to matter. Otherwise it is told that it is the largest.

**Test.** The test in `scheduler/src/memory.rs`.

**Cost.** None. That capture still needs larger nodes, or a narrower class.
