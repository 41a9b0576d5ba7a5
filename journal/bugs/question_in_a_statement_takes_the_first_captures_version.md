# A question in a statement gave one capture another's version of a table

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to questions, WHY NOT, roles and purges

**How it showed.** A fresh capture gave 45 alone, and 15 beside an older capture of the same table.

**Cause.** The question is asked once for all captures, and read the first one's version. To read today's instead only moved the fault to the older capture.

**Fix.** Captures that disagree on a table which such a question, a sweep's axis or a target reads get `42P09`. Each can be asked by itself, or both refreshed.

**Test.** `questions::points_targets_and_questions_in_statements_see_the_tables_as_captured`.

**Cost.** A question in a statement could be asked once for each capture, and is refused instead.
