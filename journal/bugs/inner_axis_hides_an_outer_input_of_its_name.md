# A statement's question was asked at one point only, if its axis read the input through `what_if()`

State: mended
Class: wrong
Found by: a tester (a model) of [questions at their places](../a-question-and-its-place.md)

**How it showed.** Both sweeps called their input `$x`, and all points got one point's figure.

**Cause.** For an input that the inner sweep hides, only the text of its axis was looked at.

**Fix.** The axis' calls count too, with their named scenarios and questions (`Scope::through_calls`).

**Test.** `golden/question_is_asked_at_its_place.slt`.

**Cost.** None.
