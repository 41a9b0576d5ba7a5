# `PURGE` succeeds though a node that was retired while dead still has the rows

State: open
Class: security
Found by: a second reader

**How it showed.** The erased row left every disk but the dead node's, and the purge gave no `WI004`. It is what remains of [an earlier bug](retired_disk_keeps_purged_rows.md) (E23).

**Cause.** No process has that disk.

**Fix.** None can erase it. Nor can the catalog learn that a disk has been emptied, so a purge that told of it would fail for ever, unless an operator could vouch for the disk.

**Way round.** Empty that node's folder.

**Test.** `bugs/open/security/dead_nodes_disk_keeps_purged_rows.py`.

**Cost.** None.
