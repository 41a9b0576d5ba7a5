# A scenario waited 13 s, or was refused, when two nodes were cut off from their own placement group

State: mended
Class: faults
Found by: the promise check

**How it showed.** Seed 20226 of the promise check, on 26 nodes: one scenario took 13.4 s. Its record was not kept. The simulation takes 14.1 s for the
first cause below. There a read was also refused with `WI002`, if the two were a shard's first holders.

**Cause.** Such a node answers the pings of other groups, so it is asked for work, but it cannot fetch what it lacks.

- A relay needs a stage's manifests even to decode it. With a new one's three holders in its own group it waited for them until
  `unreachable_timeout`, and never asked the other groups, which had it too.
- The request to that relay was hedged, but to the second such relay. A hedged request without siblings could not lag, so there was no third.
- A holder's `WI002` ended the gather, as if no other holder could have done better.

**Fix.** A node to which most of a segment's group is silent asks the other groups (`replication/fetch.rs`). A request in another's place lags once it has
taken as long as that one was given, and half a second at least. After a holder's `WI002` the other holders are asked, with a timeout of one second (`gather/cover.rs`).

**Test.** `simulation::stranded`. Seed 20226 was run again, with `--node-cores 1`: the longest scenario beside two nodes that were cut off took 1.3 s.

**Cost.** A shard that takes much longer than its siblings, and over a second, may be run on all three holders and not two. Where no node can reach a segment,
`WI002` comes later by one search on each of the other two holders: a second if nobody has it, and some seconds if its holders are silent.
In a cluster of one group the coordinator, if it is one of those two, waits for its whole `unreachable_timeout`. With three silent holders
on 26 nodes, the simulation refuses after 14 s for a scenario and 34 s for long work.
Work that is not hedged still waits for `unreachable_timeout` if a stranded holder lacks a segment that only its own group has.
