# Manifests as trees

## The problem

A manifest had the record of every file. Each append wrote it anew, every node fetched it, the commit asked three holders twice about each file, and every node's repair walked them all.
On a table partitioned by day, an append on day 1,500 took 7.6 times the processor time of one on day 150.

## The design

`cluster/src/replication/tree/mod.rs` has the shape, and `replication/collect.rs` the proof of what is garbage. Only the chosen options were built; the others were dropped by arithmetic.

| Question | Not chosen | Chosen |
|---|---|---|
| What a manifest has | A link for each shard: about 0.4 MB at 4,000 shards, in each commit and on each node for each capture | One link, to an index. A small insert leaves the index alone, and a clone shares a tree by that link. |
| Small writes | A new list at each commit, which doubles its syncs | Up to 256 *loose* files in the manifest. Past that the fullest shards' go into lists, a quarter at least. |
| Small tables, lone nodes | The same limit | A table of up to 32 MiB may have one more for each shard, and a lone node 32 for each. |
| A capture's relations | A list for each relation and shard, which doubles its files | One list for each shard, with labels. A layer can be a new label in the same tree. |
| Who writes a list | The coordinator, which would read and copy from every node | A holder of the shard. The coordinator does what a holder leaves undone. |
| A transaction's changes | New lists for each statement | Kept beside the tree until the commit, by position. A segment is no key: two equal inserts in one transaction make the same one. |
| Collection | Counting references as versions come and go | The whole proof each time, over lists that are kept in memory. What has changed only picks the files to judge, so a mistake there delays and never deletes. |
| Bystanders | Proving from the catalog that a new manifest agrees in their shards | The record of the superseded manifest tells which shards it concerns. That is only a hint, and the survey every 30 s reads the latest manifest. |
| After a restart | Built, and taken out: a holder reads for 200 ms, and then vouches for files that lie as the last process left them | It reads each file that a capture pins before it vouches for it. A write to a table asks about no old file, and so never waits for that. |

The first way (f1d84e16) let a file that was damaged while its node was down pass for a copy, and two losses then took an acknowledged capture.
Rot between two scrubs can do the same. But damage is likeliest around a crash or a power cut, which is just when no holder had read anything.
The price of the second is that the first capture after a restart waits until that node has read its part of the capture's tables.

## Numbers

Five nodes of one core, on a machine with a load above 50, and folders in memory. Flat is 7cafeedf, fully optimised. The trees were built at `opt-level = 1`.

| Processor time of all nodes | Flat | Trees |
|---|--:|--:|
| An append on day 150, 20 shards | 271 ms | 156, 181, 138, 123, 103 |
| On day 1,500 | 2,070 ms | 162, 160, 207, 129, 123 |
| The ratio, of ten appends each | 7.64 | 1.04, 0.88, **1.50**, 1.05, 1.19 |
| The ratio, of 200 each, both clusters at once on the same cores | | 1.15 |
| A node's peak memory; its largest file (first run) | 386 MiB; 11.4 MiB | 197; 0.2 |
| A one-row insert among 8,000 files on 4,000 shards | 625, 619, 577 ms | 164, 69, 75 |
| The client's wait for that | 346, 362, 333 ms | 122, 88, 97 |

The parts were not timed one by one. What still grows was not profiled. By reading, it is the survey, the search for files to merge, and the proof's pass over the lists in memory.

**Pacing.** Repair was paced by bytes, so small files were copied as fast as a core allows. Now each counts as 256 KiB at least. A node that had lost 3,700 small files was asked scenarios while it repaired:

| | Repair took | p99 when calm | p99 meanwhile |
|---|--:|--:|--:|
| By bytes | 5.5, 4.0, 3.6 s | 9.2, 11.2, 9.8 ms | 15.8, 13.0, 16.5 |
| By files too | 20 s each time | 9.4, 8.8, 9.8 ms | 10.2, 12.9, 9.3 |

**A wrong guess:** that 256 files make a table large. On 4,000 shards a small table has 4,000, and with their lists a node had 11,800 files in place of 7,200. Hence the rule for small tables.
A large table still pays up to one list for each shard that an append touches, where the shards far outnumber 256.

## Planted bugs

Each was planted alone, and `SEEDS=0..6 cargo test --release -p cluster trees` failed for all 17. The random load caught only three, so the directed tests in `simulation/trees.rs` carry the proof.

| Bug | Caught by the test of |
|---|---|
| A shard that was not looked at counts as read | the last copy of another shard's file |
| An unread list, an unread index, or one under a superseded manifest is passed over (three bugs) | a list that cannot be read |
| What was read of an index for some shards is used for others | the last copy; a pinned tree; the random load |
| Lists keep their files, but not themselves | eleven tests, with the random load |
| Superseded manifests spare nothing | an unread list; a pinned tree |
| A manifest counts as carried though its tree has changed | a pinned tree; the random load |
| A commit does not check a tree's base, or its added files; a list takes another shard's file (three) | what a commit takes |
| A holder vouches for a head without its chunks | all beneath a pinned tree; an unread list |
| The last look leaves out all beneath a manifest, or only the new lists (two) | a new list that loses a copy |
| A restarted holder reads everything first | a holder that has yet to reread its disk |
| Every node makes a pass; an append asks about old files (two) | bystanders |

## What still follows the whole

- `PURGE` brings the records of all the table's files to its coordinator. A commit that both rewrites and meets another's append reads there the lists of the shards that differ.
- The record of which files `COPY` has loaded is in the manifest, and so are all files of a replicated table.
- A shuffle's senders all get one request. It names a committed relation, but has all the files of a staged one.
- A scan reads all its shard's lists, since a chunk has no bounds of its own.
