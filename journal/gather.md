# Gather

**The problem.** An answer needs every shard exactly once, and two dead or paused nodes may add 2 s at most. Outputs
are combined on the way up, so a hedged shard cannot be subtracted afterwards.

**The shape.** An order is answered for all its shards or none. A doubtful order races a new cover of the same shards,
and one side wins whole. The tree has two levels, a relay for each cell, as the design's own measurements suggested.
Other shapes have not been measured here.

**Hedging by silence, not by time.** No delay suits both a 2 ms scenario and a capture, and a fixed one doubles the
work just when the cluster is overloaded. So a node that has been quiet for 50 ms is pinged, and passed over if that
takes 200 ms (for long tasks, 0.75 s and 3 s). Interactive orders are also hedged when they take three times their
siblings' median plus 300 ms.

| Run, on one machine of 32 cores with a load average of 170 to 190 | Scenarios | Median | Longest |
|---|---|---|---|
| 12 nodes, three pairs of voters lost in turn | 2,642 | | 0.52 s |
| 200 nodes, 800 shards, all up | 13 | 0.14 s | 0.41 s |
| The same, one voter killed and one paused, until healthy | 78 | 0.29 s | 2.16 s |

The last row is near the limit. How much of it is the crowded machine was not separated.

## What went wrong

- **A relay's death undid its whole cell's work**, since dropping a call is how work is cancelled. For long tasks the
  workers now run on for a while and keep their results, and the coordinator says when to stop (`linger.rs`, f5a5424).
- **Only holders were asked.** With a map one beat old, a holder just retired and two away, the simulation had reads
  refused although a copy was near. As a last resort any node of the cell now takes the shard and fetches it (dba30b2).
- **A holder that had declined was never asked again** while another's order was still out. The independent fault
  check saw a node refuse a query for a shard that it held itself. One list had served for "failed this round" and for
  "still has the order"; they are now told apart (0a8298d). Over 40,000 simulated runs had not shown it, because their wild runs allow
  refusals and their mild ones rarely make a node decline.
