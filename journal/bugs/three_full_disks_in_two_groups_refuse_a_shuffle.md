# Three full disks in two placement groups have a shuffle refused

State: open
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** On 26 nodes a join off the key got `53100`, though neither group had more than two full disks.

**Cause.** `Roll::note` remembers two full nodes of the whole cluster, and not of each group.

**Fix.** None yet.

**Test.** `bugs/open/faults/three_full_disks_in_two_groups_refuse_a_shuffle.py` is expected to fail.

**Cost.** None.
