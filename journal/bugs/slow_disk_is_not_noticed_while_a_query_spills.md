# A node with a slow disk is not put aside while queries spill

State: mended
Class: faults
Found by: a tester (a model) of the fixes to the cluster

**How it showed.** Each sync took 2 s on one of six nodes. While an analyst repeated a `DISTINCT`, that node stayed `up`, and every insert on another took seconds.

**Cause.** `moved_bytes` (`cluster/src/disk/pace.rs`) counts pages that are made dirty, also those of spills that are deleted before they reach the disk. So the disk passes for busy.

**Fix.** It takes off `cancelled_write_bytes`. A spill may be counted during one probe and taken back during a later one, so the bytes of up to 64 slow probes in a row are added up.

**Test.** `spills_that_never_reach_the_disk_do_not_keep_it_busy` in `cluster`, and `bugs/timed/slow_disk_is_not_noticed_while_a_query_spills.py`.

**Cost.** None. While a single spill keeps growing, the disk still passes for busy, since it may be.
