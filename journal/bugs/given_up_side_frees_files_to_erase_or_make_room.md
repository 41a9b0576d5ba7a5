# Giving a side up can leave unreadable what that side has freed, to erase rows or to make room

State: open
Class: lost
Found by: the author of [the fix](purge_on_a_given_up_side_frees_other_tables_files.md) that it remains of (a model)

**How it showed.** Half of a cut cluster was recovered. The other half truncated a table, purged it, and was given up. The table's files were gone.

**Cause.** Disks that run short free all that is [kept for a silent voter](../files-for-a-silent-voter.md). A purge frees it too, except for the older versions of other tables that still exist.
Of those it spares what fits one transaction: about 500, or 17 on an operator's etcd. It does not spare one whose manifest takes over a second to read.

**Fix.** None is possible for the purged rows, nor for full disks: that side sees just what it would if the voter were dead, and must then erase, and make room.
A dropped table may be a copy of the purged one, and can no longer be purged itself, so to spare it would weaken erasure. Older versions of other tables' captures could be spared. That was not tried, since they can be made again.

**Way round.** If the first recovery has listed a table that you need, keep the other side, or stop your own and back the other up first.

**Test.** `bugs/open/lost/given_up_side_frees_files_to_erase_or_make_room.py`.

**Cost.** None.
