# An axis and a statement's question still read today's rows in two shapes

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** After an `UPDATE` of the table, a capture's figure went from 40 to 200: if only a later statement's subquery asked the capture, or if the question in `what_if()`'s statement also stood in `FROM`.

**Cause.** Only the captures of the `SELECT` counted. And a question's rows are kept by its text, so one answer served both places.

**Fix.** The captures that statements read count too. A question in a call's statements gets a text of its own (`quoted::what_if`).

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** `42P09` also comes if a statement's subquery reads a capture with another version of that table.
