# Under `ALLOW (ALL)`, a capture still fails on a row that a `WITH` query leaves out

State: open
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** The capture is made, and `TABLE c` then gets `22P02`. Version 0.4 lacks the fence too.

**Cause.** A capture gets all its fences only if making it fails without them.

**Fix.** None was tried.

**Test.** `bugs/open/refused/capture_that_allows_all_still_lacks_its_fence.py`.

**Cost.** None.
