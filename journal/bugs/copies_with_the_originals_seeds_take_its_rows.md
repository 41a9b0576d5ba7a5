# Backups that are started with the original's seeds join it, and its rows go when they are thrown away

State: mended
Class: lost

Found by: the author of [the fix for copies with other seeds](restore_drill_takes_the_originals_rows.md)

**How it showed.** Six copies of a folder were started at new addresses beside a cluster of three, with its seeds. They got shards. Once they were killed and emptied, a table
that was younger than the backup gave `WI002`.

**Cause.** `--seeds`, like `--etcd`, says which cluster to join. A node that has joined holds copies that count, and to lose three at once is more than a cluster survives.

**Fix.** A folder at a new `--peer` [stays out without `--moved-from`](../asking-the-operator.md), and while its former self is up. Only the operator
can tell a move from a trial, since every byte on a disk and every message is the same in both.

These were considered, and fail:

- Only to refuse a copy while its former self runs. A backup may be tried while that is stopped.
- To keep the old copies of a shard for some time. The trial can last longer, and new rows have no old copies.

An empty folder with the cluster's seeds still joins, since that is how a node is added.

**Test.** `asking::a_folder_joins_at_a_new_address_only_if_it_is_said_to_have_moved`, and `bugs/mended/clusters/copies_with_the_originals_seeds_take_its_rows.py`.

**Cost.** A move takes a flag, and a lease's wait.
