# Giving a side up can leave a table unreadable, if that side has purged or run out of room

State: open
Class: lost
Found by: the author of [the fix](giving_a_side_up_loses_files_that_it_had_replaced.md) that it remains of (a model)

**How it showed.** Half of a cut cluster was recovered. The other half truncated a table, purged another, and was given up. The first table's files were gone.

**Cause.** A purge frees all that is [kept for a silent voter](../files-for-a-silent-voter.md), and so do disks that run short.

**Fix.** None is possible for the purged rows, nor for full disks: that side sees just what it would if the voter were dead, and must then erase, and make room.
A purge could spare other tables. That was not tried. The controller knows a manifest only by its last name, and would have to tell which were versions, pins or captures of the purged table.

**Way round.** If the first recovery has listed a table that you need, keep the other side, or stop your own and back the other up first.

**Test.** `bugs/open/lost/purge_on_a_given_up_side_frees_other_tables_files.py`.

**Cost.** None.
