# A class on a table that the query does not read froze that table

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** A scenario copied a price sheet into the capture's table. With a line of `ALLOW` on the sheet, it went on taking the old prices. Version 0.4 has it too.

**Cause.** Every table that a class named was pinned, and read as one of the capture's own.

**Fix.** `CREATE CAPTURE` and `ALTER CAPTURE` check such a line, and leave it out with a notice. To refuse it would stop scripts that work.

**Test.** `golden/class_on_an_unread_table_changes_no_answer.slt`.

**Cost.** A capture that already has such a line keeps it until `CREATE OR REPLACE CAPTURE`.
