# A disk that is merely slow does not have its node put aside

State: mended
Class: faults
Found by: not recorded

**How it showed.** With 3 s for each write of a file on one node of five, all stayed `up`, and an insert on another took 9 s in place of 0.1.

**Cause.** A node limps only if it gets too little of the processor's time.

**Fix.** A node also limps if its disk is slow, is not busy, and its neighbours' are prompt (`disk/pace.rs`). Links have pages of their own: [lossy ones](writes_crawl_beside_a_lossy_zone.md), and [the others](writes_crawl_beside_a_mild_loss.md), which are open.

**Test.** `a_node_with_a_slow_disk_steps_aside_unless_all_have_one` in `simulation/stepping_aside.rs`, and `neither_a_busy_disk_nor_one_that_hesitates_is_slow`. `bugs/timed/slow_disk_or_link_is_not_noticed.py` has real processes.

**Cost.** A disk that another program keeps busy can pass for slow, as can any busy one on a system without `/proc/self/io`. One that still moves a megabyte a second passes for busy.
