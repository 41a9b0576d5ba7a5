# Two seeds that were lost never get back into the cluster on empty disks

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** They asked only each other, for ever, though the voters called on them.

**Cause.** Only a stopped voter took a membership from a caller.

**Fix.** Any node takes one of its own cluster. A node that has never had a cluster takes it from a voter that has a leader and shares a
seed with it.

**Test.** `bugs/mended/clusters/wiped_seeds_never_rejoin.py`.

**Cost.** None.
