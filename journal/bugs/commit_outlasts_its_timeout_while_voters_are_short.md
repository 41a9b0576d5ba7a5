# A `COMMIT` outlasted its timeout while too few voters were up

State: mended
Class: faults
Found by: a record under faults (seed 610583), as a lead

**How it showed.** Under a timeout of 0.9 s, with two of five nodes dead, it ended after 10 s.

**Cause.** It waited for voters past the point of no return, though it had sent no swap.

**Fix.** That point is now [just before the swap](purge_cannot_be_stopped_while_a_holder_reads.md), and the same trial gives `57014` after 0.9 s. A swap that has been sent still cannot be stopped. If it waits for a lease and then loses, the timeout comes late, which may be what the record saw.

**Test.** `a_capture_can_be_stopped_while_a_holder_reads…` in `whatif/tests/it/waiting.rs` holds the same point for another wait.

**Cost.** None.
