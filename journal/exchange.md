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

At 1,000 nodes one hop would need 2,000 sockets on each. Version 0.2 had only that; [the grid](#the-grid) came with 0.3.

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

In 0.1 a shuffle registered a write in the catalog, and staged three synced copies of its rows. 0.2 dropped the write and kept the copies, so
that the next stage could be hedged like any other. Beside it ran a *stand-in*, the same plan with gathers only, which was what took a
scenario's wait behind a partial partition from 13.5 s to 0.49 s ([faults.md](faults.md)). Now there is one copy, in the receiver's memory,
and the question was who makes it again when it is lost. These were weighed, and only the last was built:

| Who | For | Against |
|---|---|---|
| The statement, from its start | Simplest | A result that is read in waves has given rows already. Any loss costs everything. |
| Whichever node wants the shard | No reader changes | Two lost nodes have eight shards, so eight nodes would each have the whole input read again. |
| The coordinator, which keeps each exchange's state | A loss after the exchange costs what one during it does | Readers must be pinned to nodes, and so cannot be hedged. |

So a gather can now be pinned, and fails as soon as one of its nodes is silent. A partial partition is found by the roll call, in which nodes
tell whom they cannot reach, and one end of each cut is left out. With that the stand-ins could go, and so could the load's fallback to small files.

## The grid

The shape is the trial's. What the trial did not have to face is that **a second reading may differ from the first**: `row_number()` over ties, a sum
of floats, a heavy key's rows dealt out by turns, a file that was replaced. If one column has rows of the first reading and another of the second, a
row can be in both or neither, and every count still balances. Spark had this defect for years. Sorting would make only some of these repeatable.
Instead a relay reports a hash of its rows that ignores their order, and a relay that is made again must report the same. Plans that cannot differ
skip it. The load's router used to look for heavy keys whenever its share of memory was full, which depends on what else runs; it now looks at
fixed windows.

On 200 machines two hops cut a node's peers from 196 to about 80, and were no quicker than one ([the times](../docs/scale.md#the-exchange)). So the
size at which the second hop begins is a judgement about connections: nothing between 12 and 200 machines was measured.

## What only real machines showed

All tests with killed and paused processes passed before each of these.

1. **A load hung after two of 12 machines were destroyed.** Nothing moved until its timeout. A destroyed machine closes no connection, and
   datafusion-distributed keeps a task until its query's coordinator hangs up, or for ten minutes. So the senders of an abandoned query kept the
   one permit to read that a node of one core has. That is by reading the code; no stack was taken. The plan's lease now names the queries that were given up.
2. **A busy node was taken for dead**, on 200 machines. After 35 s of shuffling 3 billion rows, the next stage read what looked like terms, and so
   had a scenario's ping timeout of 300 ms. One late answer had a group read again in the same haste, which made more late answers. Now a plan is
   as patient as its dearest exchange.
3. **Then no retry could succeed.** Each failed at once with "tls handshake eof" or "connection closed". Our explanation: a lazy channel connects
   only while a call waits, so each cancelled query left half-made connections for the next to trip over. That would also be why a small shuffle
   once needed four attempts on 200. A new channel now finishes its handshake by itself. 2 and 3 were mended together, so which mattered is not known.
4. **A scenario was shuffled by a boolean.** A column of `VALUES` had no estimate of its own, so after a join it had as many values as there were
   rows. Below 4 million rows that does no harm, and a stand-in would have hidden it. We took this for the cause of forty scans' 22 s. It was not:
   they then took 30 s ([scale.md](scale.md)).
