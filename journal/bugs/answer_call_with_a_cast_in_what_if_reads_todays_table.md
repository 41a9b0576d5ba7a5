# `answer(CAST(… AS text))` in `what_if()` reads today's rows beside its twin in `FROM`

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to questions

**How it showed.** The figure is 40 alone and 200 beside the twin. So it is with further parentheses, or `"answer"`.

**Cause.** The twins are asked once, over today's tables.

**Fix.** A question is [asked at its place](../a-question-and-its-place.md), and no rows are kept by its text alone. The tags in a call's text are gone.

**Test.** `random_questions::a_statements_question_equals_a_subquery_whatever_is_beside_it`.

**Cost.** None.
