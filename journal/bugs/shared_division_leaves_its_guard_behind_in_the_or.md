# A division that an `OR`'s branches share was tested before their guards

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `22012`, where PostgreSQL answers. No release had this.

**Cause.** The fix of `change_tests_a_guard_with_or_too_late` took out conditions that can fail. Their guards stayed if they were spelt differently, though PostgreSQL takes them for the same.

**Fix.** One that can fail is taken out only if all before it in the first branch is shared too, so that it would be computed anyway. To undo that part altogether
had `(8 / k = 2 AND k = 4) OR (8 / k = 2 AND k = 5)` fail on a `k` of 0, as in version 0.4.
Of 2,500 random conditions with such an `OR`, 106 then ended otherwise than in PostgreSQL. Now 48 do, none of them new.

**Test.** `golden/guard_with_a_shared_condition.slt`.

**Cost.** None.
