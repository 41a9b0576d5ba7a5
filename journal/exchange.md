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
only when tasks are pulled. So we kept datafusion-distributed, with our own receipts and retries.

On real one-core machines with 15 million rows each and no TLS, datafusion-distributed took:

| | One hop, 12 | One hop, 200 | Grid, 12 | Grid, 200 |
|---|--:|--:|--:|--:|
| Seconds | 7.3, 7.1 | 18.4, 14.9 | 12.9, 12.6 | 22.3, 22.7, 21.2 |
| Median worker: MiB; sockets | 273; 28 | 332; 404 | 220; 18 | 81; 61 |

One hop is still the quicker at 200, so the product has only that. At 1,000 nodes it would need 2,000 sockets on each; the grid is not built.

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

- **Heavy keys** are still found by the reader, which sees a key's rows before they pile up on one node. It tells a receiver of each, in a row
  of its own that the receipts count, so no second channel is needed.
- **A slow receiver.** DataFusion's repartitioning stops its input only when *every* output has a queue. In the trial a pause of 6 s took a
  sender to 519 MiB, and with a pool of 32 MiB it spilled. A spill needs a disk and a file for each receiver, so instead each task has a pool
  that only counts, and the sender waits on it.
- **DataFusion collects 8,192 rows for each receiver**, whatever their width. A load's reader has collected them by bytes already, so it turns that off.
- **A lost node** costs the round, where it used to cost only its parts. That is the price of one hop. With one of 12 paused 1.5 s into the
  load, the second attempt gave the same 48 segments and the right totals.

## Scratch rows

A shuffle used to register a write in the catalog, only so that the collector would spare its segments. That made a scenario wait for an
election, and made every node reload the catalog twice for each shuffle. Now the write's number names its coordinator, and a node that has such
segments asks it each second whether the write still runs. What that gains has not been measured.

They still have three synced copies, which was not the aim. With one, in the receiver's memory, the stage that reads them could not be hedged,
and a node lost after the shuffle would have every reader (gathers, waves that have already given rows, a capture's stores) run the plan again
from its start. That was not built.

Nor were the stand-ins deleted. One hop needs a link between every two nodes whatever its scratch is, and behind a partial partition they
are what took a scenario's wait from 13.5 s to 0.49 s ([faults.md](faults.md)).
