# A catalog that had lost one stamp beside its names passed as whole, and every node deleted every file

State: mended
Class: lost
Found by: a reader of the code

**How it showed.** From reading, and then in the simulation: without the names and `state/stamp`, which lies next to
them, all five disks were emptied.

**Cause.** Two stamps that disagree mean that a node of version 0.2 has made a change, after which the digest is not
checked but made anew. A stamp that was lost looked just the same.

**Fix.** That excuse holds only if the ledger's stamp was written at least once for each change that the ledger counts,
and no more often than the state's. Damage that comes just after a change by
version 0.2 still passes. For a stamp that has lost only a few writes, see
[rolled_back_stamp_passes_for_version_0_2](rolled_back_stamp_passes_for_version_0_2.md).

**Test.** `simulation::catalogs::a_lost_stamp_is_not_taken_for_a_change_by_version_0_2`.

**Cost.** None.
