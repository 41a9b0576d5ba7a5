# A write was acknowledged with the copy of a node that had died during its commit

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** A holder was lost just after the copies were counted. The commit waited for its lease, and was acknowledged on two copies.

**Cause.** Copies were counted once, at the start.

**Fix.** The last step of a commit looks again, and makes copies until one look finds them all. If it cannot, the outcome is `40003`.

**Test.** `a_copy_that_is_lost_during_a_commit_is_made_again_before_it_is_acknowledged` in `cluster/src/simulation/keeping.rs`.

**Cost.** See `capture_committed_on_two_copies`.
