# What a capture costs

The targets are three times the plain query's time and memory, on one core and on a cluster, and at most two times more
for `WHY NOT`. All figures are for 15 million calls a node, on a 32-core machine that others were loading (load average
40 to 140), with the node pinned to one core. The same plain query took from 0.78 to 1.27 s there, so only differences
of more than about a fifth mean anything, and the profiles said more than the clock.

```sh
taskset -c 0 whatif node --data /tmp/costs --sql 127.0.0.1:5432 &
whatif-bench setup --addresses 127.0.0.1:5432 --calls 15000000 --costs    # it works on a cluster too
```

Passes were later replaced by one plan with several outputs, and [factorised.md](factorised.md) has newer figures.

## Where it stood

The latest figures are [further down](#what-those-two-changes-came-to).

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

The clues need keys that no term has, so they share only the reading (below).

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

## Where the time went on real machines

There a capture took 4.9 to 6.7 times its query, and about twice what six local nodes with TLS needed. Idle waits were suspected:
stages in a row, and copies held to two chunks in flight. Twelve machines, sampled every half second before the changes below, showed otherwise.
It is one run, and the sampling itself took a tenth of each core.

| Seconds | `revenue`, with `WHY NOT` | `revenue_fine` | `rated`, with `WHY NOT` |
|---|--:|--:|--:|
| Until committed; the plain query | 12.8; 3.7 | 9.5; 2.6 | 9.0; 1.8 |
| … of which after the passes over the calls | 1.7 | 1.2 | 0.4 |
| Idle: the slowest machine; the median | 1.0; 5.6 | 0.3; 2.5 | 0.3; 3.4 |
| Our own code, least and most | 3.1 to 7.6 | 2.1 to 3.1 | 2.1 to 5.5 |
| The median machine's kernel for us, its interrupts, its tunnel and its host | 1.4 | 3.3 | 0.9 |
| Waiting for the disk | 0 | 0 | 0 |

- **The slowest machine is hardly ever idle,** and the same work took some machines 2.5 times as long as others. That spread is the
  largest part. It is widest for the two captures that group, probably because they missed the cache and the plain query does not.
- **Copies cost processor time, not waits.** For `revenue_fine` a node sends 160 MB and receives as much. Locally that is 0.5 s, of which
  TLS and hashing are 0.05 s each. There it is over 3 s, nearly all outside our code. Only fewer bytes would help. Having each holder
  make its own copy from its tables would send nothing, but triples 1.7 s of computing, and was not built.
- **Levels in a row** are about an eighth. Overlapping them might gain half of that, and was not built.

## Folding a part at a time

Beyond 100,000 groups that are met in no order, rows are now packed with their arguments, dealt into 64 parts, and folded a part at a time
(f84f084, now `table_executor/src/group/parted.rs`). A waiting row of `revenue` takes 8 bytes, which is no more than its share of the old table.
The part depends on the customer's keys alone, so terms leave in an order that suits their segment. Rows that come in the order of their groups stay in one table.

- In profiles of `revenue` on a busy machine, finding groups and adding to them fell from about 900 ms to 380, and finding customers from 230 to 40.
  The first was of a node among six, whose shards are larger, so this flatters.
- **Wrong guess:** that the lookup had a loop for each width of key, as its source said. The compiler had made one of the four (05d00b2).
- `revenue` then peaked at 80 to 93 MiB, and the waiting rows were blamed. The peak came later, among the levels. With a release after a node's merge it is 69 to 76 (a4598c9).
- With no memory given back at all, `revenue` now stays at 70 MiB and saves about 0.1 s. But `revenue_fine` takes 101 MiB in place of 79, so the releases stay.
- The fuzzers' tables are too small to be parted. A build that parted every table at once, in batches of two rows, crashed in 3 of 700 cases:
  an aggregate that had met no row had no state to deal out (fdccea5).

## One pass for terms, variables and clues

A table's variables and the clues for `WHY NOT` each had a pass of their own, which decoded the calls again. Those that have few terms now
*ride* on the pass for the terms: the columns are decoded once, and each batch goes to every plan (ff67b98, now `dataflow/src/shared_scan.rs`).
That saves about 0.2 s of `revenue` in the profile. If such a pass fails, it is run again without riders, so that each error is met by its own reader.
Terms that are merged as they are made take no riders yet.

## What those two changes came to

9cee608 against f415de5, in turn, on a quiet AMD EPYC of 32 cores: `whatif-bench setup --costs --copies 1` on one pinned node, and on eight with TLS and
three copies. All three runs are given. Between these commits the segments' layout changed too ([evaluation.md](evaluation.md)).

| Seconds | Plain query, before | after | Capture, before | after | With `WHY NOT`, before | after |
|---|---|---|---|---|---|---|
| One node, `revenue` | 1.00, 0.83, 0.90 | 0.79, 0.81, 0.84 | 2.33, 2.14, 2.61 | 1.62, 1.68, 1.75 | 3.94, 3.57, 4.14 | 2.69, 3.05, 2.92 |
| … `revenue_fine` | 0.84, 0.81, 1.06 | 0.78, 0.79, 0.84 | 1.66, 1.61, 1.91 | 1.81, 1.75, 1.85 | | |
| … `rated` | 0.66, 0.72, 1.01 | 0.67, 0.72, 0.66 | 1.00, 1.10, 1.17 | 1.00, 1.06, 1.02 | 2.40, 2.31, 2.93 | 2.09, 2.35, 2.21 |
| … `invoices` | 0.52, 0.53, 0.56 | 0.47, 0.55, 0.50 | 1.00, 0.96, 1.04 | 0.81, 0.87, 0.85 | | |
| Eight nodes, `revenue` | 1.05, 1.15, 1.55 | 0.99, 1.47, 1.20 | 3.47, 3.04, 4.51 | 2.22, 3.17, 2.52 | 6.33, 5.44, 6.52 | 3.52, 5.31, 5.03 |
| … `revenue_fine` | 1.06, 1.33, 1.45 | 0.89, 1.77, 1.14 | 3.66, 3.15, 3.20 | 2.82, 3.71, 2.96 | | |
| … `rated` | 1.16, 0.95, 1.04 | 0.92, 1.03, 0.91 | 1.86, 2.00, 2.17 | 1.48, 1.87, 1.39 | 3.94, 3.81, 4.90 | 2.83, 4.13, 3.32 |
| … `invoices` | 1.12, 0.97, 1.02 | 0.61, 0.81, 0.77 | 1.94, 1.92, 2.10 | 1.32, 1.70, 1.46 | | |

`revenue` went from between 2.3 and 2.9 times its query to 2.1 on one node, and from between 2.7 and 3.3 to between 2.1 and 2.2 on eight. `revenue_fine` has no groups and
gained nothing: on one node it went from 2.0 times to 2.2, and its profile shows the new layout's sorting. On eight it was over three times in one run, before and after.

**On a cluster the target for memory is missed.** Peak heap in MiB on those eight nodes, just restarted, with one node and then the coordinator:

| | Plain query | Capture, before | after |
|---|---|---|---|
| `revenue`, with `WHY NOT` | 32 to 37 | 112 to 127; 127 to 147 | 106 to 127; 125 to 130 |
| `revenue_fine` | 32 to 37 | 128 to 134; 130 to 146 | 135 to 155; 138 to 151 |

That is 3.0 to 3.7 times, and 3.7 to 4.4. A node there has four shards and not eight, so each is twice as large, and it holds copies in transit.
How much each of these adds was not measured. `whatif-bench setup` reports the heaps of up to twelve nodes. They keep what a load has freed, so restart
them first, and give `--keep-tables`.

## A plain query that was slower than its capture

`time_of_use` joins on `extract(hour FROM read_at)::integer`. A field had ten digits, so the cast might fail, and a key that might fail is used only
for want of another. Each reading was thus joined to 24 hours, and then filtered. A field of a moment has eight digits at most (b3ecfa1):
3,475 ms became 671, though on another machine. DuckDB takes about 330.

## Not solved

A capture whose scenarios can change a selective filter must read rows that the plain query drops, and TPC-H's captures take
up to 15 times their queries (`docs/speed.md`). `blocks` of the electricity tariff takes 5 times.
None of the changes above moved them much: `q11`, `q12`, `q14` and `q18` still took 7 to 12 times. They store 12 to 51 MB each, and no item in
their profile stands out but the statistics of each stored column, which hash every decimal and text.
