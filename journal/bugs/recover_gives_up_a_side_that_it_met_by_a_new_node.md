# `cluster recover` gives up a side unasked, if it meets only a node that joined that side later

State: mended
Class: lost
Found by: a tester (a model) of the mends of the cluster

**How it showed.** The side had been [recovered twice](recover_gives_up_a_side_that_was_recovered_twice.md), and only a node with a new disk was on. The others returned after the recovery, and yielded with no dispute.

**Cause.** A recovery made void all that the other side had settled, which includes the epochs that it had kept.

**Fix.** Only `--give-up` does that. Otherwise a witness that returns stops both catalogs again.

**Test.** `a_side_that_is_met_through_a_node_without_marks_keeps_its_claim` in `voters/dispute.rs`.

**Cost.** An operator may be asked twice about the same changes.
