# A disk that could read but not write held reads up for 15 s, or had them refused

State: mended
Class: faults
Found by: the simulation

**How it showed.** In 9 of 2,400 seeds of `simulation/assortment.rs`, once it had disks that stall as a frozen file system does.

**Cause.** A node syncs a copy of the manifest before it reads it. With its writes stalled it still answered pings, so if the one
hedged request was declined, the gather waited for it until the watchdog spoke.

**Fix.** The pulse watches small writes too. Once none has ended for half a second, a reader borrows small and replicated
segments from other nodes without keeping them (`Fetcher::bring`).

**Test.** `a_node_whose_writes_have_stalled_reads_what_it_lacks_without_keeping_it` in `simulation/reading.rs`.

**Cost.** While every sync takes over half a second, such segments are fetched for each reader.
