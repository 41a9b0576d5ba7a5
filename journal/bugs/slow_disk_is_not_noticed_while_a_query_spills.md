# A node with a slow disk is not put aside while queries spill

State: open
Class: faults
Found by: a tester (a model) of the fixes to the cluster

**How it showed.** Each sync took 2 s on one of six nodes. While an analyst repeated a `DISTINCT`, that node stayed `up`, and every insert on another took seconds.

**Cause.** `moved_bytes` (`cluster/src/disk/pace.rs`) counts pages that are made dirty, also those of spills that are deleted before they reach the disk. So the disk passes for busy.

**Fix.** None was tried. It could take off `cancelled_write_bytes`.

**Test.** `bugs/open/faults/slow_disk_is_not_noticed_while_a_query_spills.py`.

**Cost.** None.
