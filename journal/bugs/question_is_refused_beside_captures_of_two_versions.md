# A statement's question is refused if two captures have different versions of its table

State: open
Class: refused
Found by: a reader (a model) of the changed checks

**How it showed.** `WHAT IF (UPDATE plans SET fee = (… a question over plans …)) SELECT * FROM older, newer` gets `42P09`. A plain subquery in its place is answered for each capture. Version 0.4 gave both today's rows.

**Cause.** A question is asked once for the whole statement, and its rows are kept by its text.

**Fix.** None yet. It would have to be asked for each capture.

**Way round.** Ask each capture by `what_if()` with a question of another wording, or refresh both.

**Test.** `bugs/open/refused/question_is_refused_beside_captures_of_two_versions.py`.

**Cost.** None.
