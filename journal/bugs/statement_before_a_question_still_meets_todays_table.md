# A capture's statement is refused before a question, once its column or table has changed

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** With a plain subquery it is answered. With a question it gets `42702` after its column is widened, and `42703` after one is dropped. It gets `42P01` after its table is dropped, if only the question reads that table's capture.

**Cause.** The question binds the earlier statements with today's columns. And the statement around it does not know which captures the question reads.

**Fix.** A question takes over the changes that the capture has made of the earlier statements, and binds them no second time (`Database::made_further_out`).
A statement on a table that is gone is left to a later question, if that reads a capture which has the table.

**Test.** `golden/question_after_an_alter.slt`, `golden/statement_beside_another_capture.slt`.

**Cost.** `SHAPLEY` as such a question still binds them itself, since each subset has others before them.
