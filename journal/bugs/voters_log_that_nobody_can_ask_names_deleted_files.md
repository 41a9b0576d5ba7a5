# A voter that its full disk has stopped, or that logs unseen, may name deleted files

State: mended
Class: lost
Found by: the author of [the fix](lagging_voters_log_names_deleted_files.md) that it remains of (a model)

**How it showed.** It takes a recovery from that one voter's log, and then `--give-up` of the side that has all the changes. A table that was replaced meanwhile comes back without its files.

**Cause.** [Files are kept](../files-for-a-silent-voter.md#where-a-voters-log-ends) for a log from the last revision that it has shown, until it has shown no progress for 7 s. Two logs can end outside that.

- One that cannot start, for want of room or because no etcd can run there, counts as current while its node lives.
- One may grow after those 7 s without showing it: if its node hangs and only its Raft port is open, or if it is cut off again as it catches up.

**Fix.** The files still go. But [no side is given up for one that lacks files](../files-for-a-silent-voter.md#a-log-that-ends-elsewhere), whatever the reason (`cluster/src/replication/inventory.rs`). The command lists the tables, and either side can still be kept.

**Test.** `an_inventory_…` in `cluster/src/simulation/erasing.rs` and `trees.rs`, and `bugs/mended/clusters/voters_log_that_nobody_can_ask_names_deleted_files.py`, for the second case. `bugs/mended/clusters/voter_that_its_full_disk_stops_names_deleted_files.py` is the first: it fills a voter's disk and ends its etcd, which then has no room to start.

That test showed that the sides dispute only if the others write after the cut. A node that lives has heard of all earlier changes, so the recovery says that it lacks them, lists the tables whose files it cannot find, and then wins without `--give-up`.

**Cost.** `--give-up` asks for each file of the side to keep, and a node that has restarted reads those first. It also refuses for a table that was lost before the sides parted, or whose nodes are off, until `--even-if-unreadable`.
