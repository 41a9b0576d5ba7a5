# `width_bucket` differed from PostgreSQL 15 just below the upper bound

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `width_bucket(999999999999999999::numeric, 0, 1000000000000000000, 10)` was 10. In PostgreSQL 15 it is 11.

**Cause.** There the quotient is rounded up to the count. We kept the result within the last bucket.

**Fix.** We no longer do, as was already so for floats. The kernel takes only widths for which the rounding cannot matter.

**Test.** The last `width_bucket` in `dialect/expressions.sql`.

**Cost.** Such a value is now counted as beyond the range, which is PostgreSQL's answer and not the mathematical one. A capture that has stored the old bucket keeps it until it is refreshed.
