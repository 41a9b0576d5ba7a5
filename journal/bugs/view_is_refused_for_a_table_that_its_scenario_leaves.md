# A view is refused after a reload of a table that its scenario does not change

State: open
Class: refused
Found by: a tester of the fixes

**How it shows.** A view's question has a named scenario and names a table that the scenario does not change. Once another table has taken that name, the view gets `42P09`.

**Cause.** For the tables that the question names, `restore_in_questions` in `tables/src/questions.rs` does not look into the scenario.

**What was tried.** [The wrong answers of this kind](views_question_misses_a_reload.md) were mended. For this refusal no fix was built. The way round is to make the view again.

**Test.** `bugs/open/refused/view_is_refused_for_a_table_that_its_scenario_leaves.py`.
