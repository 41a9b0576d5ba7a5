# Beside a restarted holder, inserts defeated a capture or waited for it

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** An analyst's clone had not committed after 40 s, and an administrator's held inserts up for 8 s. It came with [an earlier fix](capture_waits_for_a_restarted_holder.md).

**Cause.** Each attempt took four seconds to find the same slow holder, and any insert in that time voided its swap.

**Fix.** A write remembers its slow holders, and does without them at once in later attempts.

**Test.** `a_pin_has_others_take_the_copies…` in `cluster/src/simulation/trees.rs`, which now has a second writer.

**Cost.** None.
