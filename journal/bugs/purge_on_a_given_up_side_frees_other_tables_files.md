# Giving a side up left a table unreadable, if that side had purged another

State: mended
Class: lost
Found by: the author of [the fix](giving_a_side_up_loses_files_that_it_had_replaced.md) that it remains of (a model)

**How it showed.** Half of a cut cluster was recovered. The other half truncated a table, purged another, and was given up. The first table's files were gone.

**Cause.** A purge freed all that is [kept for a silent voter](../files-for-a-silent-voter.md).

**Fix.** At first a purge spared the older versions of other tables that still existed. Now it [frees nothing that is kept](given_up_side_frees_files_to_erase_or_make_room.md).

**Test.** `what_had_a_name_when_a_voter_fell_silent…` in `cluster/src/simulation/keeping.rs`, and `bugs/timed/purge_on_a_given_up_side_frees_other_tables_files.py`.

**Cost.** Beside a dead voter, a purge no longer frees the space of other tables' older versions.
