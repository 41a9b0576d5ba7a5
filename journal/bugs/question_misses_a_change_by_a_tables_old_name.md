# A statement's question missed an earlier change that named a table as its capture does

State: mended
Class: wrong
Found by: a tester (a model) of [questions at their places](../a-question-and-its-place.md)

**How it showed.** After a rename, the question read the table without the change. No release had this.

**Cause.** The fix of `statement_before_a_question_fails_on_todays_rows` let a question pass over changes to what it does not read, going by the names of today.

**Fix.** A change by a former name is never passed over. It gets `42P01`, as in version 0.4, unless the question reads the capture.

**Test.** `golden/question_is_asked_at_its_place.slt`.

**Cost.** Such a change must name the table as it is called today.
