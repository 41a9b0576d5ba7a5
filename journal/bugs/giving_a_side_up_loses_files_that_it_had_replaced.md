# Giving a side up can leave a table from before the cut unreadable

State: open
Class: lost
Found by: a tester (a model) of backups and recoveries, as a lead

**How it showed.** Half of a cut cluster was recovered, and the command listed a table as having files on no node that answered. The other half truncated that table. When the operator later gave that half up,
the table was as before the cut, but some of its files were gone. The command said so only afterwards. By reading, anything that replaces files does the same, as a merge of small ones does.

**Cause.** A side that was never recovered collects as usual. It takes all three copies of a file beyond the cut, and a recovery beside a catalog that still runs.

**Fix.** None was tried. That side sees just what it would see if the others were dead. So it would have to keep all that is dropped or replaced for as long as any former voter is down, and no drop would then make room.
Short of that, `--give-up` could first list what it would leave unreadable, though the catalog that names it is stopped by then.

**Way round.** If the first recovery has listed a table that you need, keep the other side, or stop your own and back the other up first.

**Test.** `bugs/open/lost/giving_a_side_up_loses_files_that_it_had_replaced.py`.

**Cost.** None.
