# Giving a side up can leave a table from before the cut unreadable

State: mended
Class: lost
Found by: a tester (a model) of backups and recoveries, as a lead

**How it showed.** Half of a cut cluster was recovered, and the command listed a table as having files on no node that answered. The other half truncated that table. When the operator later gave that half up,
the table was as before the cut, but some of its files were gone. The command said so only afterwards. By reading, anything that replaces files does the same, as a merge of small ones does.

**Cause.** A side that was never recovered collects as usual. It takes all three copies of a file beyond the cut, and a recovery beside a catalog that still runs.

**Fix.** While a voter is silent and not retired, the controller [holds all that had a name when it fell silent](../files-for-a-silent-voter.md). Two things end that early, and then the files [still go](given_up_side_frees_files_to_erase_or_make_room.md):
a `PURGE`, and a want of room for writes.

**Test.** `what_had_a_name_when_a_voter_fell_silent…` in `cluster/src/simulation/keeping.rs`, and `bugs/timed/giving_a_side_up_loses_files_that_it_had_replaced.py`.

**Cost.** Until a dead voter is back or retired, what is dropped or replaced of the data from before keeps its space, and is repaired like the rest.
