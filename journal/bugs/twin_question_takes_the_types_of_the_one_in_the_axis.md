# A question in a sweep's `SELECT` was rounded to the types of its twin in the axis

State: mended
Class: wrong
Found by: a tester (a model) of [questions at their places](../a-question-and-its-place.md)

**How it showed.** The twin read an outer `$x`, an integer. The one in the `SELECT` read the inner `$x`, and gave 13 for 12.50.

**Cause.** It was described once, at the baseline.

**Fix.** It is described for both places, and the axes are bound in a scope of their own (`Scope::at_baseline`).

**Test.** `golden/question_is_asked_at_its_place.slt`.

**Cost.** None.
