# After two losses under load, scans go unanswered while copies are repaired

State: open
Class: faults
Found by: the working day on 999 machines

**How it shows.** From about 20 s after two neighbours are lost, most scenarios that read shards have no answer in a minute, and some get `WI002`.
Everyday scenarios go on, nothing is lost, and it ends by itself once the load does. A capture can starve under that load even with no loss.

**Likely cause.** Repair outranks scans on a node of one core, and the door lets in more than is served. [The run](../thousand-machines.md) has the evidence.

**Fix.** None yet.

**Test.** None. It needs nodes with gigabytes to repair.
