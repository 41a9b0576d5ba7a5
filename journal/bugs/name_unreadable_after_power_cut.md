# After a power cut that two of five machines do not survive, a name that was being committed cannot be read

State: open
Class: faults

**How it showed.** Each such name got `WI002` until a fourth node was there, and so did every listing.

**Cause.** Three voters have the proposal. Either it is on those three alone and was never enacted, or it was enacted
and shown by the two that are away and a third whose disk has come back old. The three disks are the same in both cases.
The old answer is wrong in the second. The new one is wrong in the first, if one of the three is later replaced by an
old disk and the proposal forgotten. A further step before enacting only moves that window.

**Fix.** In part: `pg_catalog` and `whatif.tables` no longer wait, and the latter shows the name as `pending`. The name
itself and `whatif.captures`, whose rows tell what is committed, are still refused, since no answer is right in both
cases.

**Test.** `bugs/open/faults/name_unreadable_after_power_cut.py` still shows. The listings:
`simulation::forgetting::a_snapshot_that_was_taken_in_doubt_can_be_read_once_that_is_settled`.

**Cost.** None.
