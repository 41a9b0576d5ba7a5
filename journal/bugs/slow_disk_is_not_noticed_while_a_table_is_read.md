# A slow disk is not noticed for as long as anybody reads a table

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** An analyst summed a table once a second, which the kernel had in memory. The node stayed `up`, and inserts took seconds.

**Cause.** [The rule for slow disks](slow_disk_or_link_is_not_noticed.md) took any read for work of the disk.

**Fix.** It goes by the kernel's count of what the process has moved, which also has its spills.

**Test.** `reads_from_the_kernels_cache_keep_no_disk_busy` in `disk/pace.rs`.

**Cost.** None.
