# A view's question gives the baseline after some reloads

State: open
Class: wrong
Found by: a tester of the fixes

**How it shows.** A view over `(WHAT IF (SCENARIO s) TABLE v)` gives the baseline once the table behind `v` is renamed and another takes its name. So does one whose question has an `UPDATE` and reads a capture, once that column's name has passed to another. Each then answers as its question does if it is typed today. Conversely, a view with a named scenario gets `42P09` after such a reload of a table that the scenario does not change.

**Cause.** `restore_in_questions` in `tables/src/questions.rs` looks only at the tables that the question itself names, and not into its statements.

**What was tried.** The same was mended [for a table that the question names](question_in_a_view_finds_its_tables_late.md), and [for a named scenario's columns](column_swap_after_a_reload_gives_the_baseline.md). For these no fix was built, and none is shown to be impossible. The way round is to make the views again, and refresh the captures, after a reload.

**Test.** `bugs/open/wrong/views_question_misses_a_reload.py`.
