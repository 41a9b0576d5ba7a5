# A division that an `OR`'s branches share was tested before their guards

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `22012`, where PostgreSQL answers. No release had this.

**Cause.** The fix of `change_tests_a_guard_with_or_too_late` took out conditions that can fail. Their guards stayed if they were spelt differently, though PostgreSQL takes them for the same.

**Fix.** That part is undone.

**Test.** `golden/guard_with_a_shared_condition.slt`.

**Cost.** `(8 / k = 2 AND k = 4) OR (8 / k = 2 AND k = 5)` fails on a `k` of 0, as in version 0.4. PostgreSQL answers.
