# A capture's statement is refused before a question, once its column or table has changed

State: open
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** With a plain subquery it is answered. With a question it gets `42702` after its column is widened, and `42703` after one is dropped. It gets `42P01` after its table is dropped, if only the question reads that table's capture.

**Cause.** The question binds the earlier statements with today's columns. And the statement around it does not know which captures the question reads.

**Fix.** None yet for these. A fourth form is mended: beside a question in `FROM`, the statement also ran on today's rows (`golden/statement_beside_another_capture.slt`).

**Way round.** Refresh the capture, or write a plain subquery.

**Test.** `bugs/open/refused/statement_before_a_question_still_meets_todays_table.py`.

**Cost.** None.
