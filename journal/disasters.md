# Disasters

## Backups

Segments never change and carry their hash, so a backup is a reader that holds a snapshot, and an archive is a set of files named by content.
Copying the nodes' folders was the other way, and is no snapshot: the catalog and the disks are of different instants, and addresses are in both.

A restore could keep the segments' ids. But an id has the catalog's revision at which its write began, and the collector goes by that, so a new
catalog would take them for writes that it has yet to hear of. They are staged again under one ordinary write, which makes a restore as atomic as any load.

## Another number of shards

| Option | |
|---|---|
| Stop the cluster, split every file, switch | Terms would need a splitter of their own, and the outage is as long as a load. |
| Each relation has its own number | Every planner, and every place that makes a relation, would have to know. |
| A relation without a key is right under any number: drop the keys, change the number, write each table anew | Built. Each step leaves a state that the engine knew already. Joins shuffle in between. |

A restore and `ALTER CLUSTER` share the last step. A second reader found three faults in the first draft, before any run did: captures were *refreshed*, which moves
`now()` and views; an `UPDATE` that was open while the key was dropped brought the key back over rows that had been placed without it; and a backup that
ran beside a change of the number missed manifests.

The simulation ran seeds 100 to 1099 of restores and of growth under faults. Growth's 468 and 1067 fail its check that the load did something: no pin of a version happened to be committed in them. No promise was broken. With the barrier, of seeds 0 to 399 only 293 fails, in the same way.

Growth first *raced* other writers: it dropped the keys that it saw, and changed the number if nothing in the catalog had moved since. Beside the promise check's writers, who keep making tables
and captures, that took 57 s (seed 902). Now other commits wait until the number has changed and every node knows it, which also keeps rows that are placed for the new number from a node that has the old.

## Recovering the catalog

etcd's `--force-new-cluster` makes one member of a log. The first test lost an acknowledged view *on some nodes*: the voters had different databases.
etcd notes how far its log is committed only with the next entry, and applies entries before that. Killed and forced, it cut off an entry that its database
had. The members that then joined replayed the log without it, were a revision behind, and from then on decided every compare-and-swap differently. Nothing reported that.

| Option | |
|---|---|
| Stop etcd gently | Does nothing for a power cut. |
| Read the keys, and load them into a new etcd | Revisions would start again, and the collector goes by them. |
| Force a snapshot, so that new members get the database | Two starts, and a crash between them brings the fault back. |
| Append a record that marks the whole log as committed | Built, in 25 lines. It writes etcd's format, which we read already. |
