# Backups that are started with the original's seeds join it, and its rows go when they are thrown away

State: open
Class: lost

Found by: the author of [the fix for copies with other seeds](restore_drill_takes_the_originals_rows.md)

**How it showed.** Six copies of a folder were started at new addresses beside a cluster of three, with its seeds. They got shards. Once they were killed and emptied, a table
that was younger than the backup gave `WI002`.

**Cause.** `--seeds`, like `--etcd`, says which cluster to join. A node that has joined holds copies that count, and to lose three at once is more than a cluster survives.

**Fix.** None is possible while a node can be moved. Take two histories. In both a node is stopped, its folder is copied to another machine, and the copy is started there with
a new `--peer` and the old seeds. In one the operator has moved the node, and in the other she tries out a backup and will delete it. Until she does, every byte on a disk and
every message is the same. So the cluster does the same in both, and in the first it must take the node in and give it shards.

These were considered, and fail:

- To refuse a copy while its former self runs. That does not cover the histories above. And the same command line on an empty folder, as when a restore has gone to the wrong
  path, is how a node is added, and loses the same rows.
- To keep the old copies of a shard for some time. The trial can last longer, and new rows have no old copies.
- To ask for a flag when a node moves. Command lines that work today would stop.

What holds is that `whatif.nodes` lists the copies, and that `whatif cluster retire` takes one away without loss. Copies whose seeds do not lead to the original stay out.

**Test.** `bugs/open/lost/copies_with_the_originals_seeds_take_its_rows.py`.

**Cost.** None.
