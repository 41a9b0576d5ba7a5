# A statement's question is refused if two captures have different versions of its table

State: mended
Class: refused
Found by: a reader (a model) of the changed checks

**How it showed.** `WHAT IF (UPDATE plans SET fee = (… a question over plans …)) SELECT * FROM older, newer` gets `42P09`. A plain subquery in its place is answered for each capture. Version 0.4 gave both today's rows.

**Cause.** A question is asked once for the whole statement, and its rows are kept by its text.

**Fix.** A question is [asked at its place](../a-question-and-its-place.md), and so for each capture over its own version.

**Test.** `golden/question_is_asked_at_its_place.slt`, and `random_questions::a_statements_question_equals_a_subquery_whatever_is_beside_it`.

**Cost.** It runs once for each capture that takes its statement in.
