# A sweep over a parameter gave a flat line if its question set that too

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** `SWEEP $least IN (0, 30, 50) SELECT * FROM (WHAT IF (SCENARIO spring) …) q` gave 120 at each point, where `spring` has `SET $least = 15`.

**Cause.** A question's statements come after those around it, and so after the input's `SET`. The check that something uses the input looked for a later `SET` only outside.

**Fix.** A question's reach tells which parameters it leaves open, and an input that reaches none gets `42P02`, with a hint.
To let the input win would silently change a sweep that compares each point with a question at a fixed value, which version 0.4 answers too.

**Test.** `golden/question_sets_a_swept_parameter.slt`.

**Cost.** None. The line is still flat if a statement before the question's `SET` reads some capture or question that does not depend on the parameter.
