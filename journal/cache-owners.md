# One owner for all that is cached

**The problem.** On [999 machines](thousand-machines.md), cold caches cost a minute at a p99 of 15 s. Merged levels and baselines had owners already. Reading the code showed
four costs that still grew with the coordinators. None was measured by itself, and **the mends have run only on three to five local nodes.**

| Each coordinator | Now |
|---|---|
| took its own sample, always from the same eight shards | The owner takes it, from shards that the table's key picks. |
| had every shard report on each sharded level | The owner does, and the others get its summary through their group's relay. |
| scanned for its first scenario of a shape, though the level had long been made | It first asks the owners, which is a few small messages. |
| waited for a missing baseline, which is dearer than a scan | It scans, and orders the baseline afterwards. |

A scenario still waits for a baseline of under 2 million terms a node, and for one that is already being made. Scanning beside that would take longer, and add to the load.

## What failed

After a lost piece, all coordinators that asked within 5 s were to share one round of the owner's. The test that kills a node then failed now and then under load: the level
stayed unusable. By reading, a round can be older than the loss, and an owner can reach other holders than the coordinator does. So a node that has found a piece lost now asks the shards
itself. That is one light gather for each coordinator and level, and each piece is still made once.
