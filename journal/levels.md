# Which levels to keep, and which to merge

**The problem.** Classes multiply terms. `revenue` has six, and on 12 nodes its finest level has 47 million terms, while a
price cut needs some 45 thousand. A level makes the scenarios that it serves quicker, and costs time at capture and bytes on three
disks. A merged level is also cached on every node. Six classes have 64 subsets, and nobody tells us which will be asked.

The choice described here was later put under a budget of work ([factorised.md](factorised.md#levels-within-a-budget)), and then
replaced by [a cache](level-cache.md).

All figures are from one quiet machine (AMD EPYC, 32 cores) that ran a cluster of one-core nodes with 15 million calls each.
Each column is **one run**, with the same seed, and its answers were checked against reruns. Figures that a choice cannot
affect still differ by up to a half from run to run, so only the large differences mean anything.

## How levels are chosen

29bcea5 has five ways, picked by `WHATIF_TRIAL_LEVELS`, and f631358 took the four losers out. The command was
`python -m speed day --seconds 60 --alone everything listed_cust`, on 12 nodes.

| Way | Keeps, beside the finest level |
|---|---|
| Finest only | nothing |
| One a class | the baseline, and a level for each class alone, whatever its size |
| The spine | levels that drop the classes table by table, each summing up the one before, if 1.5 times smaller |
| **By size and benefit** | the spine, and up to eight single classes and pairs that are four times smaller than what would serve them |
| All subsets | the spine, and every other subset |

| | Finest only | One a class | The spine | **Size and benefit** | All subsets |
|---|--:|--:|--:|--:|--:|
| The four captures, s | 48 | 70 | 51 | 52 | 135 |
| … MB, one copy | 2,263 | 4,981 | 2,409 | 2,411 | 16,997 |
| … largest heap, MiB | 419 | 460 | 458 | 437 | 452 |
| The day's mix from one analyst, CPU-ms a request | 1,005 | 119 | 104 | **44** | 135 |
| Everyday scenarios flat out, a second | 17 | 252 | 206 | 4,899 | 5,230 |
| Working day: p99 of 273 everyday scenarios, ms | 5,965 | 583 | 459 | 29 | 21 |
| … the longest of 49 others, ms | 5,902 | 662 | 531 | 252 | 374 |
| `everything` alone, CPU-ms | 765 | 615 | 327 | 329 | 794 |
| `move_listed_customers` alone, CPU-ms | 2,833 | 94 | 95 | 75 | 98 |

Size and benefit stays. What the others taught (the reasons are read from the code, and were not profiled):

- **The side levels are almost free, and decide the p99.** They add 2 MB to the spine's 2,409. Without them, a discount or a
  new minimum reads the finest level on every node, and such scenarios are a fifth of the everyday ones.
- **One a class misses the pairs, and keeps useless levels.** Launching a plan is an `INSERT` and an `UPDATE`. It is 6% of
  the everyday scenarios, falls to the finest level, and takes 95% of their throughput with it. Meanwhile a class of single calls
  has a term for each call, alone or not, so `revenue_fine` grew from 1.5 GB to 3.9.
- **We expected all subsets to be the quickest to ask, at a price. It is not even that.** A scenario takes the smallest level
  that serves it. If that is large and off the spine, there is no next level to sum up into, so it cannot be factorised: `everything` cost more than
  twice the CPU. A large level earns its place only on the spine.

The winner has its own gap: three classes together, or a pair that is too large to merge, fall back to the spine. (36f5474 has since
spared parameters that add no terms from being counted.) Choosing from the
scenarios that were really asked would close it, but a capture is immutable, and we did not build that.

## Merging middle-sized levels, or leaving them in place

A level of up to `merge_limit_terms` (400 thousand) is merged across shards, and any node answers from it alone. A larger one
stays in its shards, and every node takes part. Both ways are in the program, so the trial needs only the setting.

**Small levels must be merged.** At 29bcea5, as above:

| | Nothing merged | Up to 400 thousand |
|---|--:|--:|
| Everyday scenarios flat out, a second | 304 | 4,899 |
| … CPU-ms each | 36 | 1.6 |
| Working day: their p99, ms | 202 | 29 |
| The four captures, s | 60 | 52 |
| … largest heap, MiB | 261 | 437 |

Unmerged, such a scenario costs *each* node 3 ms. So a cluster of any size would stop near 300 a second, where 200 nodes should give 20,000.

**Middle-sized ones should not be.** With limits of 4 and 20 million, 29bcea5 could not even capture `revenue`. e7a9472 then made merges
much leaner, so we tried again at 85df970, with `python -m speed merging --seconds 30`. These captures have no `WHY NOT`.

| Merged up to | 400k | 4M | 20M | 400k, 24 nodes | 20M, 24 nodes |
|---|--:|--:|--:|--:|--:|
| Capturing `revenue`, s | 4.0 | 10.5 | 14.8 | 5.9 | 26.3 |
| … `revenue_fine` | 6.1 | 4.9 | out of memory | 7.4 | out of memory |
| … `invoices` | 2.6 | 2.4 | 9.0 | 3.3 | out of memory |
| … largest heap of those that succeeded, MiB | 207 | 493 | 830 | 218 | 1,063 |
| `bigger_bundles` (7 million terms on 12 nodes), nodes asked | 12 | 12 | **1** | 24 | 24 |
| … p50, ms | 19 | 18 | 119 | 21 | 22 |
| … CPU-ms | 164 | 151 | 267 | 326 | 332 |
| Five times the day's traffic, CPU-ms a scenario | 24 | 32 | 36 | 53 | 54 |
| … p99 of 549 everyday scenarios, ms | 8.6 | 10.7 | 6.5 | 9.7 | 15.2 |
| … the longest of 96 others, ms | 78 | 144 | 1,707 | 208 | 213 |

There are two kinds of middle-sized level.

1. **A term for each customer and month** (`invoices`, `revenue_fine`). Shards have no terms in common, so merging saves no work. It
   only puts the work on one core: six times the wait. And the level grows with the cluster, to 120 million terms on 200 nodes.
2. **Terms that repeat from shard to shard** (the finest level of `revenue`). Here merging does save work. On 5 nodes with 6 million calls each, on
   a busy machine, it turned 9.0 million terms into 4.8, and `everything` took 13 CPU-ms in place of 32. But that capture took 6.3 s in
   place of 2.5, and 830 MiB in place of 135. At full size the level was expected to pass even 20 million terms, and stayed in place.

**At 200 and 1,000 nodes, on paper.** In place, `everything` costs each node about 20 ms (212 CPU-ms on 12 nodes, 502 on 24). That is
4 CPU-seconds on 200 nodes and 20 on 1,000, where one node could read a merged level of some tens of millions of terms in a fifth of a
second. So for the second kind, merging would win the CPU-seconds by more, the larger the cluster. We leave it all the same:

- The wait is the first target, and in place it hardly grows: 25 ms on 12 nodes and 31 on 24. Merged, it is one core's.
- The CPU is there. The day's mix costs each node 2 ms a scenario, which is 1% of its core with 40 analysts and 9% with 400.
- A merge passes through single nodes that must hold the whole level, and every node then caches it, for each capture. Neither fits 3 GiB.

A third way would suit that kind: shuffle the level by its keys onto a few nodes, so that like terms meet and no node holds them all. It
needs terms that lie apart from their shard, with their own placement and repair. It was not built.

What paid instead was to make a middle-sized level small. `rated` had 550 thousand terms on one node, just over the limit, and cost 153 CPU-ms on 12.
Since 3158ebd folds its `DISTINCT` apart, it has 28 thousand, is merged, and takes 2 ms on one node.
