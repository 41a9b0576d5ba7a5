# A sweep over a range of keys gave hundreds of notices, and a statement's question repeated earlier ones

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** A sweep over 300 ids, of which 4 were there, gave 253 notices. A mistyped statement was told of twice if a later one had a question over its table.

**Cause.** Each point's notice names its own value, so none was taken for a repeat. A question takes the earlier statements in again.

**Fix.** A sweep names ten values for a table, and then says that there are more. A question's tables are silent about a statement that is run further out.
Each capture that is asked still tells of its own version of the table, so two may say the same.

**Test.** `notices::neither_a_statements_question_nor_a_sweep_floods_the_client`.

**Cost.** None.
