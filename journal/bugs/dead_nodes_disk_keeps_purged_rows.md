# `PURGE` succeeds though a node that was retired while dead still has the rows

State: mended
Class: security
Found by: a second reader

**How it showed.** The erased row left every disk but the dead node's, and the purge gave no `WI004`. It is what remains of [an earlier bug](retired_disk_keeps_purged_rows.md) (E23).

**Cause.** No process has that disk.

**Fix.** None can erase it, so the purge says so. The order to retire lists the node's disk as unerased, until the node has emptied it or an operator runs `whatif cluster vouch`. Meanwhile a purge gives `WI004`.
It does so too while any node is away, since a purge that came just before the order would otherwise have succeeded (`cluster/src/control/erasure.rs`).

**Test.** `cluster/src/simulation/erasing.rs`, and `a_purge_says_which_disks…` in `whatif/tests/it/erasure.rs`.

**Cost.** A purge has every node send two heartbeats. On a large cluster it succeeds only when all dead nodes have been retired and vouched for.
