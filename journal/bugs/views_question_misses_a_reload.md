# A view's question gives the baseline after some reloads

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** A view over `(WHAT IF (SCENARIO s) TABLE v)` gave the baseline once the table behind `v` was renamed and another took its name. So did one whose question has an `UPDATE` and reads a capture, once that column's name had passed to another.

**Cause.** `restore_in_questions` in `tables/src/questions.rs` looked only at the tables that the question itself names, and not into its statements.

**Fix.** Both are refused. The first gets `42P09` if the scenario was made for the table behind `v`, and the question does not read the one that has its name now. The second gets `42702` while the capture is older than the rename.

**Test.** `golden/views_question_after_a_reload.slt`.

**Cost.** Such views have to be made again, or their captures refreshed. The checks go by the view's words, so a word that only looks like the column or the scenario counts too. A scenario that version 0.2 made does not record its tables, and is not checked; nor is one that only another scenario names. [One refusal is still needless](view_is_refused_for_a_table_that_its_scenario_leaves.md), and so is [another](view_is_refused_after_a_rename_and_back.md). [A dropped column lifts the second refusal.](drop_column_lifts_the_views_refusal.md)
