# A sweep's point differed from its scenario, if a question read a capture and its table

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** The growth since the capture was 120 alone, and 0 in a sweep.

**Cause.** The fix of `axis_and_question_still_read_todays_table` counted the question's own capture, which only a sweep knows.

**Fix.** What a statement's questions read does not count.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
