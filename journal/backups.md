# Backups

**The problem.** Three copies do not survive the loss of the cluster, or a `DROP TABLE`, and [whole folders cannot start at new addresses](bugs/no_restore_at_new_addresses.md).
Version 0.3 had backups. They committed users before names, gave a namesake the old user's grants, read a path as a URL, and knew no trees.

## Options

Only the chosen ones were built. The others were dropped by arithmetic, or for 0.3's faults.

| Question | Not chosen | Chosen |
|---|---|---|
| What an archive has of a tree | The records of its files, listed anew by the coordinator: that brings every record of every pinned version to one node | The lists themselves, by hash. A holder makes its shard's anew, chunk for chunk, so versions go on sharing. |
| What it lacks | A `HEAD` for each file | One listing for each shard: 53 requests for an unchanged cluster of 2,400 files. |
| Rot | Reading all at each backup | Trusting name and length, unless `VERIFY` is given. A reader pointed out that one flipped bit would otherwise spoil all later backups in silence. |
| Users that the new cluster has | Keeping them, as 0.3 did; replacing them | A refusal, unless the record is the backup's own. Only `whatif` stays as it is. |
| More names than one commit takes | Lots that show one by one, and `40003` | A first commit of one name that holds all files and bars every lookup. A damaged archive fails before that. |
| Another number of shards | 0.3's suspended keys, with a rewrite after the commit that could fail by itself | Tables are placed anew before the commit, shard by shard. Terms and pinned versions keep their bytes and lose their key. |

The last has a price. Captures are stale, keep the old files, and ask every shard about one customer, until they are refreshed. Laying out terms anew would avoid that, and was not tried.

## Numbers

One run each, through psycopg, of a build at `opt-level = 1` on a machine with a load near 50. Folders and the archive were in memory, so no disk's speed is in these.
The table has four million rows in 36 partitions, 184 MB with its capture.

| Milliseconds: the wait, and all nodes' processor time | One node, 8 shards | Five nodes, 20 shards |
|---|--:|--:|
| The `INSERT … SELECT` that made it | 6,173; 7,377 | 6,479; 13,917 |
| The first backup | 67; 648 | 182; 1,048 |
| Another, with nothing new | 10; 16 | 93; 107 |
| With `VERIFY` | 39; 373 | 122; 324 |
| A restore | 105; 539 | 646; 3,798 |
| A restore into 31 shards | 640; 4,203 | 4,279; 22,961 |
| The second scenario after each of those | 14 and 13 | 17 and 46 |

After 5% more rows, a backup copied 1.4% of the bytes. With a stand-in for S3 that waits 30 ms, six nodes backed up 2,400 tiny files in 4.7 s and restored them in 2.9.
Amazon's S3 was not tried, nor anything over 200 MB. The coordinator holds about 100 bytes for each file of a restore, as it does for a load.

The manual's drill for a zone was followed once, by a script, on six nodes. A scenario took 23 ms and a write 8 s, and all was whole after 18 s.
