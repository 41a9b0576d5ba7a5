# A cluster that was stopped node by node lost everything with one zone

State: mended
Class: lost

Found by: a second reader of the zones, before their release

**How it showed.** Nine nodes in zones of 2, 2 and 5 were stopped cleanly, one after another. The disks of the last zone were then lost. The other two had every file, but `whatif cluster recover` found no voter with a log.

**Cause.** Each voter that stopped had a successor within seconds, and so all five votes came to the last zone.

**Fix.** With three zones or more, no zone gets a fifth vote, and the last voter outside it keeps its seat while it is away.

**Test.** `the_zone_that_stops_last_does_not_get_every_vote` in `cluster/src/simulation/voting.rs`.

**Cost.** While one zone alone is up, it has four voters of five. Retiring the other zones' nodes ends that.
