# An UPDATE stored wrong values if only a subquery's aggregate read one of its columns

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Rows that differed only in that column got one value, or were deleted together. In a scenario the node aborted.

**Cause.** Aggregates took their columns off the list of uses, from which a change's `reads` is made too.

**Fix.** Uses are marked and never taken off.

**Test.** `golden/column_inside_an_aggregate_of_a_change.slt`.

**Cost.** None.
