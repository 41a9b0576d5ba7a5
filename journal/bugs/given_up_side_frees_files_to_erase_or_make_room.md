# Giving a side up can leave unreadable what that side has freed, to erase rows or to make room

State: mended
Class: lost
Found by: the author of [the fix](purge_on_a_given_up_side_frees_other_tables_files.md) that it remains of (a model)

**How it showed.** Half of a cut cluster was recovered. The other half truncated a table, purged it, and was given up. The table's files were gone.

**Cause.** Disks that run short free all that is [kept for a silent voter](../files-for-a-silent-voter.md). A purge frees it too, except for the older versions of other tables that still exist.
Of those it spares what fits one transaction: about 500, or 17 on an operator's etcd. It does not spare one whose manifest takes over a second to read.

**Fix.** Nothing that a silent voter may name is deleted until it returns or is ordered to retire. Meanwhile a purge gives `WI004`, and full disks `53100`. We had taken it that a side must erase and make room beside a dead voter. It need only say that it cannot.
A recovered side also [keeps the files of changes that its log lacked](../files-for-a-silent-voter.md#the-recovered-side).

**Test.** `what_had_a_name_when_a_voter_fell_silent…` and `files_from_before_a_recovery…` in `cluster/src/simulation/keeping.rs`, `files_of_a_change_that_a_recovery_lacks…` in `erasing.rs`, and `bugs/timed/given_up_side_frees_files_to_erase_or_make_room.py`.

**Cost.** Beside a dead voter, an operator must retire it before a purge succeeds, or a drop of older data makes room.
