# What a capture costs

The targets are three times the plain query's time and memory, on one core and on a cluster, and at most two times more
for `WHY NOT`. All figures are for 15 million calls a node, on a 32-core machine that others were loading (load average
40 to 140), with the node pinned to one core. The same plain query took from 0.78 to 1.27 s there, so only differences
of more than about a fifth mean anything, and the profiles said more than the clock.

```sh
taskset -c 0 whatif node --data /tmp/costs --sql 127.0.0.1:5432 &
whatif-bench setup --addresses 127.0.0.1:5432 --calls 15000000 --costs    # it works on a cluster too
```

## Where it stands

That command at be939bf; medians of five, with the extremes.

| | Plain query, s | Capture, s | Times | With `WHY NOT`, s | Adds | Questions, ms |
|---|---|---|---|---|---|---|
| `revenue` | 0.85 (0.78–1.03) | 2.09 (1.99–2.45) | 2.5 | 3.41 (3.33–3.74) | 1.6 | 0.7 to 2.0 |
| `revenue_fine` | 0.80 (0.79–0.84) | 1.53 (1.40–1.60) | 1.9 | | | |
| `rated` | 0.79 (0.62–0.97) | 1.06 (1.05–1.40) | 1.3 | 2.56 (2.24–2.79) | 1.9 | 2.9 |
| `invoices` | 0.50 (0.48–0.79) | 0.98 (0.83–1.28) | 2.0 | | | |

Before (74b1b4a) and after (be939bf), at the same time on neighbouring cores, each statement on a node that had just started.
All three runs, as multiples of that run's plain query:

| | Time, before | after | Peak MiB, before | after | `WHY NOT` adds, before | after |
|---|---|---|---|---|---|---|
| `revenue` | 2.3, 2.9, 3.1 | 2.5, 2.4, 2.7 | 100, 116, 120 | 78, 80, 64 | 5.2, 6.2, 3.7 | 0.5, 1.7, 1.3 |
| `revenue_fine` | 3.2, 2.5, 2.5 | 2.2, 2.0, 1.6 | 104, 104, 104 | 86, 78, 78 | 5.9, 2.6, 3.2 | 1.2, 1.1, 2.6 |
| `rated` | 1.8, 1.4, 3.2 | 1.6, 1.4, 2.1 | 66, 66, 66 | 70, 70, 68 | 5.4, 4.1, 5.3 | 1.1, 0.9, 1.6 |
| `invoices` | 1.8, 1.7, 2.6 | 1.6, 1.1, 1.6 | 56, 58, 56 | 46, 52, 45 | 3.3, 3.6, 6.0 | 1.1, 1.6, 2.9 |

`revenue` has the least room: a later median of three on the busy machine was 3.1 times (3.33 s against 1.07), probably because
it depends on the shared cache and the plain query does not. The plain query takes 30 to 36 MiB. `WHY NOT` meets its target in the median and not in every run, and a capture with it
peaks at up to 110 MiB. `revenue` stores 1.5 bytes a call and `revenue_fine` 5.2 (it was 7.6).

## Why `revenue` took 29 times its query on twelve machines

Something that grows with the cluster was suspected. Mostly it was not that: `whatif-bench setup` declares `WHY NOT` on
`revenue` and `rated`, and so read the calls four times. The time of each table of terms is logged (`WHATIF_LOG=engine::capture=debug`).
On twelve local one-core nodes, of 14.2 s in all:

| Finest level | Its merged levels | The same for `WHY NOT` | Its levels | Clues | Variables |
|---|---|---|---|---|---|
| 2.7 s | 2.1 s | 3.4 s | 2.4 s | 2.8 s | 0.7 s |

Only the two merges grew with the nodes. Each of the following sections removes one of these columns, or shrinks it.

## Merging a level

Every node has nearly all of a merged level's terms, so whoever merges takes in a dozen times the level. They came as Arrow,
about 100 bytes a term, were decompressed and converted on the network's threads, and were then too many for the fast executor,
which left them to the general one. Since e7a9472 they travel as segments, about 10 bytes a term, and are unpacked a batch
at a time into one hash table.

| Twelve local nodes | Arrow | Segments |
|---|---|---|
| 224,000 terms | 1,141 ms | 382 ms |
| 150,000 terms of 19 columns | 2,106 ms | 585 ms |
| 55,000 and 35,000 terms | 347, 462 ms | 151, 134 ms |

At first a node ran all its shards together, as it does for a scenario. The fast executor holds all that it makes, and `rated`
peaked at 105 MiB. Shard by shard (796b86d) it is 65. Not built: merging a different part of the terms on each node, which
would end the funnel but connect every node to every other.

## One pass for several tables of terms

The relaxable query's finest level is the ordinary one plus the rows that some operator holds back. Three ways were weighed:

| Option | Expected to add for `revenue` | |
|---|---|---|
| Make the ordinary levels coarser levels of the relaxable query | nothing | Not built. Its outer joins and flags would be in every everyday scenario's plan. |
| Store the relaxable terms, and filter the ordinary ones out of them | 0.5 s, and the bytes twice | Not built. |
| One pass, whose rows go to two sets of segments; one table has the first, the other both | 0.15 s | 9202161. Measured: 0.05 to 0.3 s, against 1.75 s for a pass of its own. |

Scenarios then read the same terms as without `WHY NOT`: `everything` took 19.4 ms against 18.1, and `cut_prices` 1.1 ms on both.
If the shared pass fails on a row that only the wider query has, or would fold less, the two are run apart.

Variables that do not fold are a wider query in the same sense (be939bf). The first attempt was slower than two passes
(2.2 to 2.4 s against 2.0) and took 95 MiB: it gave the customers' columns new names, so they were no longer deferred, and each
call carried its region's text. With that mended `revenue_fine` takes 1.5 s against 1.9, and 79 MB against 113.

The clues still have a pass of their own, which is most of what `WHY NOT` adds. They need keys that no term has.

## Looking rows up

A capture already read a join's small side first, to number its rows. It then handed them to a hash join all the same. Now it
finds each row's place in an array, and computes what depends only on that side once (e7a9472). The pass for `revenue` fell from
2.0 to 1.6 s and that for its clues from 1.6 to 1.1 s. Clues are NULL in most rows, and fetching them only for the others
(796b86d) removed about 0.2 s from the profile.

**The plain query does not do this, and could.** It would gain perhaps 0.15 s, and every ratio above would be worse for it.
The same holds for decoding decimals from Parquet, which is about a sixth of the plain query.

## Side by side

The polynomials, the variables and the two sets for `WHY NOT` are made concurrently (9600636), so that nodes scan for one while
another waits for its copies or its merge. **This gain is reasoned, not measured**: on one machine there is no network to wait for.
Six local one-core nodes, three copies:

| | `revenue` | `revenue_fine` | `rated` | `invoices` |
|---|---|---|---|---|
| Times the plain query, one run at that commit | 3.1 | 3.5 | 1.6 | 2.2 |
| … medians of three, once variables shared the pass | 2.8 | 2.6 | 2.2 | 2.1 |
| `WHY NOT` adds, in the same runs | 1.8, then 1.8 | | 1.7, then 2.7 | |

So with three copies there is little room even without a network. Each node hashes, writes and syncs three times its share,
and the coordinator merges four levels in turn. `scale/` has the figures from real machines.

## Memory

The allocator keeps freed blocks for a second, and each phase wants other sizes than the last one left (`execution.md` has the
allocators that were tried). So freed memory is given back after each shard (95df874). That costs page faults, about 0.3 s of
`revenue` in the profile. These were tried through the environment, and never committed:

| | `revenue` | `revenue_fine` | |
|---|---|---|---|
| Give back after each shard | 78 to 84 MiB | 80 to 83 MiB | Kept. |
| … only after a node's last shard | 98 MiB | 104 MiB | No faster that the clock could show. |
| … and grow large blocks by remapping (`MIMALLOC_REMAP_THRESHOLD=512`) | 70 MiB | 77 MiB | Not set: it would apply to scenarios too. |
| Without huge pages (`MIMALLOC_ALLOW_THP=0`) | 53 MiB | 50 MiB | Not set, for the same reason. |

## Grouping

`revenue` folds each shard into 550,000 groups, whose 18 MB do not fit the second-level cache. A row costs five misses, and
that is the largest item left, about a third of the capture. Sums in 64 bits and tags in the slots (3813c96) made the table
smaller. Asking for slots and keys a pass ahead (796b86d) took the lookups from 1.8 and 2.2 times the profile's Parquet
decoding to 1.5 times, twice; the wall clock could not tell. `min` and `max` are a seventh of `rated` with `WHY NOT`, and mispredicted
branches were suspected. Without branches they took 365 ms against 336, so that was dropped.

## Not solved

A capture whose scenarios can change a selective filter must read rows that the plain query drops, and TPC-H's captures take
up to 15 times their queries (`docs/speed.md`). `blocks` of the electricity tariff takes 5 times.
