# An `IN` list lost its members to one that only seemed to fail

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `1 IN (1, coalesce(concat('0')::int, 1 / (current_date - current_date)))` was false. No release had this.

**Cause.** The fix of [current_date_fails_without_rows](current_date_fails_without_rows.md) kept only a member whose estimate fails, trusting it to fail for a row too.

**Fix.** Such a member is computed first, and the whole list follows.

**Test.** `golden/the_clock_fails_only_for_a_row.slt`.

**Cost.** None.
