# A feed of small changes on many shards

**The problem.** Every 15 s the operator's feed adds calls, corrects a few and moves 20 customers, and five captures follow. On 24 machines that alone kept each half busy.
On three nodes with 30 million calls in 12 shards, one refresh of `revenue` after 2,000 calls read 2.9 GB and took 7.8 s of processor time, about as much as the capture.

| Cause, from the refresh's logged plans | Remedy |
|---|---|
| The moved customers' calls were scanned for in every shard, once they were of more than 16 | Only their own shards are read |
| Each plan scanned for them again, up to four times for one table of terms | They are kept (`excerpts.rs`), and an outer join's keys are not looked for twice |
| A folded group was taken from all shards, and its rest stored in the first. Keys and removed terms went to every node, and rests were shuffled back | A table of terms that is *local* is patched by each shard's holder, in one round (`local.rs`) |
| The clues of `WHY NOT` are extremes with few values, so nearly any removed row put its group in doubt, and all calls were scanned | An extreme stands if an added row reaches it, or a kept one in a few shards |
| A commit fetched every shard's list, to see that the old files were the source's | The holder that rewrites a list tells which files were in it |
| The client's node made, synced and sent a file for each shard, at 1 ms each without the sync | The holders make them (`load/src/delivery.rs`) |
| Thin layers were merged at every second refresh, and all of `invoices` after each day's masks | They wait until there are four, and for 256 kB of masks |

## What else was weighed

Sending each node only its own keys would have kept some twenty rounds for `invoices`. Taking a group's parts only from the changed shards is wrong
for extremes, unless each shard's parts are known to be its own rows'. Once that is known (`Relation::is_local`), the shard can do everything. Neither was built.

We guessed that added rows would settle the doubts. They did not: a customer who leaves a withdrawn plan leaves its groups for good. Hence the sample.

## What it costs

Processor ms of all three nodes until `REFRESH` returns, optimised, with folders in memory, on a busy machine. Each figure is the mean of three or four batches in one run, and old
(00dc2947) and new (b6ad5b20) took turns. The remedies were not timed one by one. **The 20 customers lie in most of these 12 shards,** so the gain from leaving other shards alone does not show here.

| | `revenue` | `revenue_fine` | `invoices` | `itemised` | `bills` |
|---|--:|--:|--:|--:|--:|
| 2,000 calls, 2 corrections, 20 moves: old | 7,557, 7,912, 8,055 | 3,454, 3,602, 3,209 | 418, 396, 505 | 3,676, 3,012, 2,811 | 421, 421, 446 |
| … new | 4,366, 4,486 | 2,229, 1,787 | 420, 372 | 1,793, 1,463 | 358, 319 |
| … MB read, old and new | 2,934; 1,636 | 872; 875 | 3; 3 | 870; 633 | 4; 3 |
| 150 calls alone, as most shards of 4,000 see it: old and new | 630; 510 | 261; 209 | 349; 260 | 357; 236 | 373; 222 |
| … files that a node writes, and so syncs | 70; 60 | 43; 34 | 41; 32 | 23; 17 | 40; 31 |

Baselines that are made again afterwards add 100 to 490 ms to each. A day with 82 corrections cost `invoices` 1,547 and now 752, which is still about a fifth of a capture, and `best_plan` 5,894
and now 5,507, which is more than one. Having the holders make a batch's files was not timed.

## Not solved

- With a split key in a table, its joins and groups are not local, and go the old way. A table of terms without a key that has once gone that way stays so until the capture is made afresh.
- An extreme that has truly gone costs a scan of the tables, if its table of terms is merged.
- A customer's calls are found by a scan of his shard, once for each table of terms that reads them.
- Each table of terms adds a file to each shard that has changed, and the records of all of a capture's files still pass through the coordinator.
