# Two named scenarios with the same question get one answer, for two captures

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to questions

**How it showed.** `dear.budget` is 100 alone, and 20 beside `level.fees`, once the question's table has changed since `fees` was captured.

**Cause.** The twins are asked once, with the pinned tables of both captures.

**Fix.** A question is [asked at its place](../a-question-and-its-place.md), by the capture that takes its statement in.

**Test.** `random_questions::a_statements_question_equals_a_subquery_whatever_is_beside_it`.

**Cost.** None.
