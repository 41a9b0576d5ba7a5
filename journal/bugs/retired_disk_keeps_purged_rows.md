# A retired node's disk kept the replicated tables, and no `PURGE` reached them

State: mended
Class: security
Found by: a second reader

**How it showed.** One of four nodes was retired and exited. A row of a replicated table was then deleted and purged. It left three disks
and stayed on the fourth.

**Cause.** A node shed only its copies of shards. It read the replicated files until its last statement ended, and then exited.

**Fix.** When its statements have ended, and while it has its folder's lock, it stops keeping what it fetches and empties its store (`Repair::shed_all`). A file goes only if
a fresh view has the node as retiring, and three nodes that stay confirm their copies under that very map. Whatever cannot be confirmed within 15 s stays, and the log says so. A node that was
retired while it was away does the same when it is started. Nothing needs those files: a retirement cannot be called off, a folder with a tombstone never starts again, and `cluster recover` reads only voters' logs.

For a node that stays dead no fix is possible, since no process has its disk. One that is killed between its tombstone and the removal keeps its files too. Both are the operator's to empty, and `PURGE`
does not say so: the catalog cannot learn that a disk has been emptied, so every purge would fail for ever.

**Test.** `a_node_that_retires_leaves_no_file_of_any_table` in `whatif/tests/it/cluster.rs`, and `only_a_retiring_node_empties_its_disk_and_only_of_what_has_three_copies_elsewhere` in `cluster/src/simulation/keeping.rs`.
In `copies_are_kept_while_retiring_nodes_empty_their_stores` every other retiring node empties its store, and the rest die at their tombstones.

**Cost.** A retiring node may exit up to 15 s later. Its disk is no longer a fourth copy of the replicated tables.
