# A disk or link that is merely slow does not have its node put aside

State: open
Class: faults
Found by: not recorded

**How it showed.** With 3 s for each write of a file on one node of five, all stayed `up`, and an insert on another took 9 s in place of 0.1. [The manual](../../docs/operating.md#slow-nodes) admits it (E29). [A lossy link](writes_crawl_beside_a_lossy_zone.md) is one case.

**Cause.** A node limps only if it gets too little of the processor's time.

**Fix.** None yet. Nodes could remember who has lately held up their work.

**Way round.** Mend the machine, or retire the node.

**Test.** `bugs/open/faults/slow_disk_or_link_is_not_noticed.py`, which slows the disk by a failpoint.

**Cost.** None.
