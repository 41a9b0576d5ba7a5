# A sweep's axis and a statement's question read a captured table as it was today

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** A rate went from 10 to 15 after the capture. A sweep whose points came from that table then reported a gain of 6.50 for a tenth more on 10.

**Cause.** Both ran as statements of their own, which knew nothing of the captures that were asked.

**Fix.** They are told those captures (`Call::captures_around`), and read their tables at the pinned versions, as does `SEEK`'s target. It is an error if
[two of the captures have different versions](question_in_a_statement_takes_the_first_captures_version.md), or if [the columns that are read have other places or types, or the table was reloaded](axis_is_refused_after_a_column_is_dropped.md).

**Test.** `questions::points_targets_and_questions_in_statements_see_the_tables_as_captured`.

**Cost.** Such a query cannot read a column that is newer than the capture, nor a lake's files that are gone.
