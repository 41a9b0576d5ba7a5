# `grouping` missed a key that reads the clock

State: mended
Class: refused
Found by: not recorded

**How it showed.** `grouping(day < current_date)` under `ROLLUP (day < current_date)` got `42803`. It came with the fix of `constant_date_in_a_rollup`, and was in no release.

**Cause.** The key's `current_date` was held in a cast, and that of the argument was not.

**Fix.** The arguments of `grouping` are bound as the keys are.

**Test.** `dialect/groupings.sql`.

**Cost.** None.
