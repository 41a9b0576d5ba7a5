# With WHY NOT in ALLOW, a query that runs could not be captured

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** It failed with a division by zero, in a group that its `WHERE` drops.

**Cause.** A condition with a switch stays above an aggregate, which is then computed for all rows.

**Fix.** If the terms of the relaxable query cannot be computed, none are kept, with a notice, and `WHY NOT` reruns.
Once the switches are set, conditions are moved down as in the query itself.

**Test.** `crates/whatif/tests/golden/why_not_by_reruns.slt`.

**Cost.** Such a capture needs its pinned versions for `WHY NOT`.
