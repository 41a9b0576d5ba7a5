# A disk or link that is merely slow does not have its node put aside

State: open
Class: faults
Found by: not recorded

**How it showed.** [The manual](../../docs/operating.md#slow-nodes) admits it (E29). [A lossy link](writes_crawl_beside_a_lossy_zone.md) is one case.

**Cause.** A node limps only if it gets too little of the processor's time.

**Fix.** None yet. Nodes could remember who has lately held up their work.

**Way round.** Mend the machine, or retire the node.

**Test.** None for a slow disk. The lossy link has its own.

**Cost.** None.
