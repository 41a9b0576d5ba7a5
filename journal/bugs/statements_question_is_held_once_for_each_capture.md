# A statement's large question was held once for each capture

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** One of 85 MiB got `53200` beside four captures. No release had this.

**Cause.** Rows that were [asked at their place](../a-question-and-its-place.md) were kept until the statement ended.

**Fix.** More than 1 MiB is let go once a capture has taken its statements in. An exploration keeps it for one capture, [or for more](large_questions_are_asked_again_until_the_scenario_is_refused.md).

**Test.** `bugs/mended/statements_question_is_held_once_for_each_capture.py`.

**Cost.** Such a question is asked again wherever it is needed again.
