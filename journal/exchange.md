# One exchange

## The problem

Every early figure from a cluster came from the generator, which makes each shard's rows in place. With 15 million rows a node in Parquet
files, a load took 22 s on 12 one-core machines, 49 s on 48 and 138 s on 121. Each reader wrote a segment for every shard, with three
synced copies: 326 files became 111,000 on 48 local nodes. The network was not the limit, as the trial below shows.

## Which engine

A program outside the product (`trials/exchange`, added in b50a735 and removed in 71ec31e) ran the same
exchange on datafusion-distributed 4.0.0 and on Ballista 55.0.0. Ballista's attraction was that it recovers from a lost node by itself.

Each process made a million rows of 32 bytes and sent each to its key's owner, which checked place, count and checksum. Cells are for
12 / 48 / 144 processes on one busy machine, where CPU times vary by up to 2×. A *grid* has two hops, through one of √N relays.

| The median worker | datafusion-distributed | … on a grid | Ballista | … on a grid |
|---|--:|--:|--:|--:|
| CPU, s | 0.19 / 0.27 / 0.35 | 0.34 / 0.43 / 0.49 | 0.30 / 0.45 / 0.71 | 0.46 / 0.61 / 0.86 |
| Peak memory, MiB | 92 / 105 / 110 | 92 / 69 / 57 | 123 / 133 / 151 | 169 / 125 / 113 |
| Most sockets of any | 28 / 101 / 293 | 18 / 32 / 53 | 32 / 105 / 297 | 21 / 35 / 55 |

Then one of 24 processes was killed in mid-exchange:

| | Kills | Right | **Wrong, called a success** | No end in 24 s | Error | Rows read again |
|---|--:|--:|--:|--:|--:|--:|
| datafusion-distributed, with our retry | 7 | 7 | | | | 90% to 96% |
| … on a grid | 8 | 8 | | | | 17% to 21% |
| Ballista | 8 | 2 | **1** | 4 | 1 | |
| … on a grid, pushing tasks | 7 | | | 6 | 1 | |
| … on a grid, pulling them | 7 | | **7** | | | |

**Ballista's recovery duplicates rows:** 24 million became 37 to 80 million. With its own policy and operators, a nested `GROUP BY` over
24 million Parquet rows counted 77 and 88 million in two of 11 kills, and the other nine had not ended after 20 s. By its source, it reruns
a whole stage and leaves the finished tasks' output listed for the next. It also has one scheduler, always needs a disk, and has mutual TLS
only when tasks are pulled. So we kept datafusion-distributed, with our own receipts and retries, until [the grid](#the-grid).

On real one-core machines with 15 million rows each and no TLS, datafusion-distributed took:

| | One hop, 12 | One hop, 200 | Grid, 12 | Grid, 200 |
|---|--:|--:|--:|--:|
| Seconds | 7.3, 7.1 | 18.4, 14.9 | 12.9, 12.6 | 22.3, 22.7, 21.2 |
| Median worker: MiB; sockets | 273; 28 | 332; 404 | 220; 18 | 81; 61 |

One hop was still the quicker at 200. At 1,000 nodes it would need 2,000 sockets on each.

## Loads

The readers now send rows to their shards' nodes, which buffer for their own four shards only. Larkspur's 15 million calls in 326 Parquet
files, on node processes of one machine whose disks were memory, at optimisation level 1 and load averages of 120 to 210. One run each, so
the wall times mean little. CPU is summed over the nodes, and every total was DuckDB's.

| | 12 nodes, before | after | 40 nodes, before | after |
|---|--:|--:|--:|--:|
| Segments | 2,304 | 48 | 25,600 | 160 |
| The load: seconds; CPU | 2.6; 17.9 | **4.3; 23.6** | 28.2; 150 | 11.2; 64 |
| The first query after it: CPU, with any compaction | 8.7 | 1.1 | 39.6 | 3.0 |
| The largest node's peak, MiB | 321 | **436** | 384 | 372 |

On 12 nodes with syncs that cost nothing, the load itself is dearer, since raw rows travel as well as the files' copies. Compaction more than
paid that back.

Heavy keys are still found by the reader, which sees a key's rows before they pile up on one node. It used to keep a buffer for each shard, and so cut every batch
of 8,192 rows into as many pieces: two rows each, at 4,000 shards. It now samples a window of whole batches. Our first version forgot its counts after each window, and so
missed a key with a hundredth of the rows. A reader still judges alone. So it splits any key of 10,000 rows if its input is sorted by key, and none that has fewer in each reader.

## Scratch rows

A shuffle used to register a write in the catalog, only so that the collector would spare its segments. That made a scenario wait for an
election, and made every node reload the catalog twice for each shuffle. Now the write's number names its coordinator, and a node that has such
segments asks it each second whether the write still runs. What that gains has not been measured.

They still have three synced copies, which was not the aim. With one, in the receiver's memory, the stage that reads them could not be hedged,
and a node lost after the shuffle would have every reader (gathers, waves that have already given rows, a capture's stores) run the plan again
from its start. That was not built.

Nor were the stand-ins deleted. An exchange needs all its links whatever its scratch is, and behind a partial partition they
are what took a scenario's wait from 13.5 s to 0.49 s ([faults.md](faults.md)).

## The grid

Beyond 48 nodes a row makes two hops, and so does an order. That size is the one up to which links are watched; nothing was measured to choose it.

| Design | For | Against | |
|---|---|---|---|
| Version 0.3's: a query of datafusion-distributed for each band and column | A loss costs a band and a column | Relays keep all their rows between the hops. Two readings get mixed, which needs digests. | Not ported |
| Both hops as gathers that stage segments | No new protocol, and a loss costs only its shards | Every row is synced six times, in a file for each shard and band | Not built |
| The three hops of the gather's tree | Those nodes have links | A third hop. Bulk has its own connections, so they would be new all the same. | Not built |
| Numbered parcels in plain calls, with relays that stream | Little memory. Dropping a call ends its work. | A loss costs the round | **Built**, in e9f65ece |

datafusion-distributed went, since its coordinator calls every worker, and most of our code around it undid what it does: tickets to steer its hash, receipts disguised as rows,
a pool to make it wait, and a register to end the senders that it kept alive.

All figures are from processes on one busy machine, each held to one core, with disks in memory. Every total was checked. **No real machines had run it when this was written.**
With 60,000 rows a node, from Parquet files on a mock of S3, in one run each:

| The median node (the coordinator) | 12, before | after | 100, before | after |
|---|--:|--:|--:|--:|
| Sockets, of which 22 and 69 are there when idle | 45 (52) | 45 (50) | 260 (327) | 106 (107) |
| Parcels sent for the load | | 11 | | 18 |
| The load: CPU, s | 0.23 | 0.21 | 1.43 | 0.31 |
| The query of `who_calls_whom`, shuffled: CPU, s | 0.08 | 0.06 | 0.18 | 0.11 |
| Its capture, at optimisation level 1: CPU, s | | 0.18 (0.24) | | 0.34 (0.57) |

With a million rows on each of 12 nodes, in one hop, alternately:

| The median node's CPU, s | Before | After |
|---|--:|--:|
| The load | 1.45, 0.62, 1.38 | 1.13, 1.15, 1.24 |
| The shuffled query | 0.39, 0.37, 0.45 | **0.48, 0.59, 0.55** |

So a small cluster's shuffle is about a third dearer. That has not been profiled. With 15 million calls on each of three nodes, the capture took 21 s at level 1, and no node passed 545 MiB.

### Faults

`bugs/checks/two_hops_under_faults.py` kills one node and pauses another under a load, the capture and an insert, and then cuts a node off from most others. On 9 and on 50 nodes all nine
statements were exact, after 10 to 19 s in place of one. Nearly all of that is the wait until a silent node or link is given up. On 100 nodes, a small query that met a paused node took 1.1 and 1.7 s.

- **A lost node still costs the round,** which is now bounded for all work. To keep the others' part, their receivers would have to take out what the lost node had sent or relayed, and all
  senders read again for its shards, with proof that both readings agree. The reading is saved only if senders keep their rows. That was not built.
- **A loss moves most nodes to other relays,** since places in the grid are counted off. So each adds about a root of links to a node, until the idle ones are closed.
- **A parcel that nobody takes waits.** If it were refused, that refusal could reach the coordinator before the bad row that caused it, and a user's error would be tried again.

## A query's rows

`INSERT … SELECT` passed every row through its coordinator, and 720 million on 48 machines were given up after eight minutes. Its last stage now runs in the shards, as a load's reader.
With 400,000 calls on each of 9 nodes, at level 1, a copy cost a node 0.22 s of CPU by the same key, and 0.89 s by another in two hops. The coordinator did no more than the others.
Rows that stay in their shards go through the gather, where a loss costs only its own. A source with split keys takes the exchange, so that a small extract does not inherit them for good.

## Copy or shuffle

A join of 4.8 million rows with a narrow side off their key, on 12 nodes at level 1. Milliseconds, of three runs each:

| Narrow rows | Copied to all | The wide side shuffled |
|--:|--:|--:|
| 100,000 | 121, 71, 80 | 445, 270, 187 |
| 400,000 | 369, 184, 170 | 215, 207, 191 |
| 1,000,000 | 863, 475, 404 | 197, 226, 201 |
| 3,000,000 | 2,565, 1,844, 1,775 | 224, 251, 217 |

They break even where the narrow side is about one node's share of the moved rows. The planner used to copy up to 4 million regardless. It now shuffles from a million,
if the side is twice that share, which leaves room for real disks. It counts on 16 nodes at most: we have no statistics of skew, and a copy is immune to it.
Nothing above `gather_limit_rows` is copied, since that setting guards memory. On a thousand nodes `who_calls_whom` has 50 million customers, so it shuffles.
