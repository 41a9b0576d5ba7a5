# A cluster on small disks that it has filled itself never starts again

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Three nodes of 400 MiB had a quarter free, and no voter started.

**Cause.** The reserve shrinks with the disk, and the 128 MiB that any start demanded did not.

**Fix.** A voter that has its log needs next to no new room to start, and a restart no longer replaces its log. The log says when full disks
are the obstacle.

**Test.** `bugs/mended/clusters/small_full_disks_never_start_again.py`. The full-sized reserve and ballast have tests in `store/src/space.rs`.

**Cost.** None.
