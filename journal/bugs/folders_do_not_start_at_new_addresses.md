# If all nodes get other addresses at once, their folders can neither start nor be recovered

State: open
Class: faults
Found by: a tester of the operator's commands

**How it showed.** Nothing is lost, and at the old addresses they start again. [A backup can now be restored anywhere](no_restore_at_new_addresses.md), but the folders themselves are as before (E43).

**Cause.** A vote is tied to its address, and a recovery takes only the log of a voter at its own.

**Fix.** None was tried. A recovery could take such a log as its last resort, but must not make a second catalog of copies beside their running originals.
By reading, such a catalog would have their cluster's id and a later epoch, and would call the former addresses. Originals that were only cut off would then stop, or give their logs up. So it would also need a new id, in the catalog and in every folder.
That id is what keeps a node from deleting its files on the word of another cluster's catalog. To rewrite it, safely across a crash, risks data to mend a fault that loses none.

**Way round.** Move one node at a time with `--moved-from`, or back up and restore.

**Test.** `bugs/long/faults/folders_do_not_start_at_new_addresses.py`.

**Cost.** None.
