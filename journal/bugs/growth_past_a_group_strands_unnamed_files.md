# After a cluster grows past 24 nodes, some files of a temporary table are never repaired, and the cluster never becomes whole

State: open
Class: faults
Found by: a tester (a model) of zones and etcd

**How it showed.** Twelve nodes grew to 25 and then 26, with no fault. `under_replicated` stayed above 0 until the session with the table ended.

**Cause.** A running write's files stay with their former holders, and `Map::settle` forgets those at the next change. `Repair::have_copied` skips a file of which it finds no copy.

**Fix.** None yet. Move unnamed files too before former holders are forgotten. [One lead](../leads.md) suggests that an open transaction can lose its files in the same way.

**Way round.** End long sessions before the cluster grows.

**Test.** `bugs/open/faults/growth_past_a_group_strands_unnamed_files.py`.

**Cost.** None.
