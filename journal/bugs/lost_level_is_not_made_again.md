# After a node was lost, a level beside its shards did not come back

State: mended
Class: faults
Found by: a tester (a model) as a lead, and then a developer

**How it showed.** Five nodes of one core each answered 24 clients from a cached level, 190 times a second. One was killed. For 20 s over half of the scenarios scanned, and from then on all did, 65 times a second.

**Cause.** The lead was that scans starve the remaking. They do not: that took 0.1 s. There were two others.

- A holder that was late gave its shards back, and the second holder had no piece of the level. That voided the level again, and the scans which followed kept holders late.
- A scan that ended after the level had come ordered it once more. It was then measured against itself, and remembered as not worth making. The next loss, as when the dead node's shards moved, was therefore for good.

**Fix.** A stage that reads such pieces is not given back. No level is judged against itself, and a loss voids the verdicts on all of that capture's levels.
The same trial then had about 440 scans in all, and was back at 200 answers a second within 10 s of the shards' move.

**Test.** `shedding::a_late_holder_keeps_the_work_that_no_other_can_do` in `cluster`, and `level_cache::a_level_that_was_needless_beside_a_lost_one_is_made`.

**Cost.** A slow machine keeps its share of such a level's scenarios. After a loss, levels that are not worth making are tried once more.
