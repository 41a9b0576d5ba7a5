# A voter whose disk is full is struck from the catalog with no successor

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** It was removed in order to be added again, which failed. Two losses then left two of four.

**Cause.** The leader did not know whether the node could start a learner.

**Fix.** Reports tell whether there is room. A voter keeps its seat until another votes, or its own node can start one.

**Test.** `a_voter_with_a_full_disk_keeps_its_seat_if_no_node_can_take_it`.

**Cost.** Reports have new fields, which 0.2 ignores.
