# Under `ALLOW (ALL)`, a capture still fails on a row that a `WITH` query leaves out

State: mended
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** The capture is made, and `TABLE c` then gets `22P02`. Version 0.4 lacks the fence too.

**Cause.** A capture gets all its fences only if making it fails without them.

**Fix.** If fences would change its plan, the query is first run without them. The capture gets them if that fails.

**Test.** `golden/computed_key_of_a_dropped_row.slt`.

**Cost.** Making such a capture afresh runs its query once more. Any other is bound once more.
