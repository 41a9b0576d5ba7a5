# A WHERE over a large capture lost rows when the scenario was answered by a correction

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** With a region's one outlier deleted, `WHERE dearest < 1000` still left that region out. So did the
query's own `HAVING`.

**Cause.** A corrected group that is in doubt has stale values, and only a filter above it gave the correction up.
Conditions were moved below that filter, and dropped the group first.

**Fix.** The test is part of each corrected value too, so nothing can read a stale one, wherever it is moved.
[The evaluator](../evaluator.md) has since replaced corrections, and leaves no group in doubt.

**Test.** `crates/whatif/tests/golden/doubtful_correction_under_a_select.slt`.

**Cost.** One `CASE` for each corrected value of each group.
