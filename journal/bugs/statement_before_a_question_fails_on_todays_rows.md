# A capture's statement failed on today's rows if a later one had a question

State: mended
Class: refused
Found by: a reading (by a model) of how questions are asked

**How it showed.** `SET fee = 50 / fee` got `22012` once a fee was 0 today, and any change got `42P01` once its table was dropped.

**Cause.** The question ran all statements before it for the sake of their errors, over today's tables if it did not read them.

**Fix.** It runs only those that change what it reads. The statement around it checks the others.

**Test.** `golden/question_is_asked_at_its_place.slt`.

**Cost.** None.
