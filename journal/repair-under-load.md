# Scans during repair

## The question

On [999 machines](thousand-machines.md) scans backed up from about 20 s after two losses. Local nodes did not show that: they have little to repair, share one page cache, and copy over loopback.
A node's work does not depend on the cluster's size, if the analysts are the same 400. So 48 machines of one core, in three groups, should answer:

1. Do scans back up there too, and what takes the survivors' time?
2. Does the mend hold the p99 through two losses, and through the loss of a zone?
