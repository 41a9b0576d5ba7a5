# The migration took a column that was dropped and added again for the captured one

State: mended
Class: wrong
Found by: [the model test](../histories.md), seeds 1340 and 300428

**How it showed.** After the upgrade the new column was renamed, and a scenario on it changed the captured one.

**Cause.** Format 1 recorded no drops, so the two got one id by their name.

**Fix.** Columns keep their order. One that now comes after a later one of the capture counts as dropped.

**Test.** `crates/whatif/tests/formats/passed-names.slt`.

**Cost.** None. If no later column is left, format 1 cannot tell this from a change of type, and the two count as one, as they did in 0.2.3.
