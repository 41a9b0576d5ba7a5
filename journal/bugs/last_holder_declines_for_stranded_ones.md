# A read was refused beside two stranded holders, if the third lacked any other segment of the shard

State: mended
Class: faults
Found by: not recorded

**How it showed.** In the simulation two holders of a shard were cut off from their group, and the third had all that the read needed, but lacked a segment of another table. The read got `WI002`.

**Cause.** After a holder's `WI002` the others [are asked once](relay_waits_for_its_own_group.md), but only *if ready*. So one that was still being repaired declined, and was never asked again.

**Fix.** They may not decline then (`gather/cover.rs`).

**Test.** `a_holder_that_lacks_another_tables_segment_answers_for_two_that_are_stranded` in the simulation.

**Cost.** For a segment that is lost, `WI002` comes later by a search on each of the other holders, also when those know that they lack it: a second each, or the whole `unreachable_timeout` on the coordinator.
