# Reads are refused while something else keeps every disk full, the ballast's room too

State: open
Class: faults
Found by: not recorded

**How it showed.** Five disks were refilled twenty times a second. Reads went on until the catalog's log had grown by 11,000 entries, and then got `WI002`.

**Cause.** A lease is renewed by a write to the catalog. A voter exits when it needs a new file, as for
[a snapshot](voters_all_save_a_snapshot_at_once.md), and with three gone no lease is renewed.

**Fix.** None. It takes three full disks, which is past two faults, and all comes back by itself once there is room.

*Tried:* voters that save no snapshots. The script then passes, but only since its entries are small. With larger ones four voters exited within 10 ms of each other,
when the first file of their logs had its 64 MB. And without snapshots etcd frees neither its log nor the memory that holds it, on sound disks too. So it was not kept.

No setting of etcd can do better. Its log only grows, and is never written over. So any room that is taken ahead runs out, and a block that is freed for it goes to the other program.
Nor can a node answer without a lease merely because it cannot reach the catalog: it sees the same when it is cut off from voters that go on committing.

*Tried:* taking a snapshot's room ahead, as that of [the log's next file](voters_all_outgrow_a_log_file_at_once.md) is. Its name depends on the entry at which it is saved,
so a file with one block was made under each name that it could have. etcd did open one of them, but with `O_TRUNC`. That freed the block, the other program took it,
and etcd exited at its first snapshot.

So no node can mend this while its leases are renewed by writes to etcd 3.4, on a file system that it shares:

1. Such heartbeats are entries, so the catalog takes entries without end.
2. A voter that saves no snapshot must keep them all, and outgrows any room that it took ahead.
3. A voter that saves one creates or truncates a file, and then needs a block. The other program can take any block first, even the one just freed.
4. A snapshot that is linked into memory is gone after a power cut, together with the log that etcd has deleted on the strength of it. That would trade refused reads for a lost catalog.

An operator can prevent it, by mounting a file system of its own at `voter` in each node's folder. *Tried:* with 2 GiB there, reads went on through all the
15,000 entries that the script then made. A node cannot arrange that for itself, since it may not mount.

The first step covers only leases that writes renew. On etcd 3.4.23, 100 keep-alives of etcd's own leases and 100 linearizable reads added no entry to the log.
So renewing without entries is a fix that has not been tried. It is no small one: a heartbeat also tells what its node has seen and still reads, and the controller marks a node down by a compare-and-swap on its stamp.
Freshness and collection both rest on that.

Nor is it the only one. The voters' nodes could promise in memory that nothing is committed, and every voter wait out such a
promise when it starts. That would be a second kind of lease, on which the freshness of every answer would rest. It has not been tried: a recovery from one voter would have to wait out
the promises of nodes that it cannot reach.

**Test.** `bugs/long/faults/reads_stop_while_every_disk_stays_full.py`. It once said that the bug was gone, since each of its clients gave up at its first
error, and the first voters' exits could end the entries before the third voter's snapshot. They now go on until a read is refused, or for 60,000 entries.
In one run the bug showed after 13,580. Without full disks, reads went on through 60,094.

**Cost.** None.
