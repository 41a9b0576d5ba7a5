# A node that was cut off logged that the catalog does not start

State: mended
Class: faults
Found by: not recorded

**How it showed.** The others were serving, and its log advised a recovery with no word of the network.

**Cause.** Too few voters that answer and too few that have logs were one obstacle.

**Fix.** If a quorum is silent, the node says that the catalog is out of its reach and may be running (`voters/resume.rs`).

**Test.** `a_node_that_may_be_cut_off_does_not_say_that_the_catalog_is_down`, there.

**Cost.** None.
