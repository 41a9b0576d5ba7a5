# Running plans

All times here were taken on a 32-core machine that others were loading heavily (load average 20 to 170), with the
measured process pinned to one core unless it says otherwise. Differences under 20% are noise.

## Physical plans, with our own aggregate

DataFusion's logical optimiser rewrites arithmetic, so plans are lowered straight to its physical operators. The first
intention was to wrap each of our aggregates as a `GroupsAccumulator`. That was not built: a capture groups by up to nine
narrow keys, and DataFusion keeps each key in a column of its own. Ours packs them into a word or two. The comparison
(`003db5a`, removed in `678cdf9`) gave DataFusion its own built-in `sum` and `count`, which check
nothing. 15 million rows in memory, two sums and a count, two runs each:

| Keys | Groups | Ours | DataFusion's | Added memory, ours | DataFusion's |
|---|---|---|---|---|---|
| 2 | 240 | 0.32, 0.33 s | 0.39, 0.39 s | 5 MB | 38 MB |
| 4 | 48,000 | 0.51, 0.51 s | 0.59, 0.63 s | 8 MB | 41 MB |
| 9 | 3.0 million | 2.45, 2.70 s | 4.22, 4.12 s | 201 MB | 460 MB |

The gain with few groups is smaller than was guessed. Joins, sorts, repartitioning, the memory pool and spill files are
DataFusion's. Since then so is the scan, and joins and `DISTINCT` spill: see [plain-queries.md](plain-queries.md).

## The optimiser and the stage planner

Both are held equal to a row-at-a-time interpreter on random plans (`PROPTEST_CASES=100000 cargo test --release -p execute`).
That found two bugs, after some thousands of plans each:

- Inlining `y = 0` into `y <> 0 AND x / y > 1` folded to a division by zero that no row would reach.
- An outer join that reads no left column could be placed on one side of a join, and its reader on the other. It showed
  only when rows reached it, so the test now also checks that every operator's input has the columns that it reads.

TPC-H at scale 1 took 8.9 s for all 22 queries on one core (best of three each), and 6.8 s after two changes that reading
the plans suggested (`1a9c0b9`). Unchanged queries also moved by up to a third between those runs, so only these count:

| Query | Before | After | What was wrong |
|---|---|---|---|
| 17, 20 | 999, 740 ms | 609, 292 ms | Gathered partial results were sent back out, and merged again in every shard. |
| 21 | 1,354 ms | 743 ms | Semi joins with a 6-million-row right side came before the selective inner joins. |

Still poor: query 17 aggregates all of `lineitem` for 200 parts, and a semi join always builds on its right side.

## The shuffle

datafusion-distributed pipelines a shuffle into the stage that reads it, so all readers must run at once and none can be
retried. Our stages take turns on one core and are hedged shard by shard. So it is used only to move the rows: each node
stages what it receives as scratch segments, and the next stage reads them like a table. That costs three
synced copies (and once a catalog write: see [exchange.md](exchange.md)). Plans travel inside our two operators, so no codec for expressions was needed. It routes only by its own
hash, so each row carries a value that this hash is known to send to the right node.

12 node processes on one machine, not pinned, TPC-H at scale 1, at load average 170: wall times are too noisy to mean much,
so CPU is summed over the nodes. `lineitem` joined to part of `orders` on a key that neither is distributed by; three runs:

| Rows of `orders` | Broadcast: CPU | median wall | Shuffle of both sides: CPU | median wall |
|---|---|---|---|---|
| 10,000 | 0.22 s | 0.5 s | 2.2 s | 4.0 s |
| 100,000 | 0.43 s | 0.7 s | 1.7 s | 0.7 s |
| 400,000 | 1.5 s | 1.1 s | 2.0 s | 1.9 s |
| 1,500,000 | 6.3 s | 5.2 s | 2.2 s | 2.4 s |
| (6 million groups, gathered or shuffled) | 2.5 s | 3.8 s | 3.0 s | 4.4 s |

For joins the two meet near half a million rows. `gather_limit_rows` is 4 million all the same: estimates err high, groups
gain nothing at 6 million, and a scenario that shuffles needs the catalog. It should probably fall as nodes are added.

Shard-local stages were also tried through datafusion-distributed (`70a69fd`, removed in `a207b38`), alternately:

| Stage | Our gather | datafusion-distributed |
|---|---|---|
| Count 150,000 rows: median of 100 | 18, 13 ms | 36, 44 ms |
| … CPU | 90 (the first use), 16 ms | 37, 36 ms |
| Group 6 million rows: CPU, mean of 10 | 303, 323 ms | 363, 347 ms |

It adds about 20 ms of CPU a stage on 12 nodes, and has no tree, no hedging and no retries. So those stages stay on the gather.
A shuffle connects every node to every other. How it fares under faults, and on 200 machines, is in [faults.md](faults.md).

## A capture's memory: what did not help

The target is three times the plain query's resident memory, which is about 32 MiB. At 15 million calls `revenue` peaks at
about 105 MiB and `revenue_fine` at 120 to 160, though a traced allocator showed only 42 and 54 MiB in use. The rest is freed
memory that mimalloc keeps. The guess was that large blocks, doubling, left the holes. It was wrong, or not the whole of it:

| Tried | `revenue` | `revenue_fine` | Time |
|---|---|---|---|
| Blocks from 2 MiB as mappings, grown by `mremap` (`eaafefb`) | 102 MiB | 130, 162 MiB | the same |
| Blocks over 80 KiB from glibc (`10c090c`) | 104 MiB | 122 MiB | no better |
| `MIMALLOC_PURGE_DELAY=0` | 63 MiB | 84 MiB | 55% more, and up to 70% for the plain query |
| `MIMALLOC_ARENA_PURGE_IMMEDIATE_SIZE=512KiB` | 66 MiB | 88 MiB | about 20% more |

Both allocators went in `9ee5dc4`. The last row meets the target for memory and then misses that for time, and its cost to
scenarios was not measured, so it is not set. Giving up early on a dimension that is too large, and sizing a segment's buffer
in advance, avoid allocations that were among the largest, but moved the resident peak by no more than the noise.
`capture.md` has what did.
