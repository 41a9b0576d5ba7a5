# A view with a column called `scenario` was refused after a reload

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** `SELECT 'cut' AS scenario, * FROM (WHAT IF (UPDATE t …) …) q` got `42P09` once another table had taken the name `t`.

**Cause.** [The check for named scenarios](question_in_a_view_finds_its_tables_late.md) looked for the word anywhere in the view.

**Fix.** It looks only where a scenario's statement can begin.

**Test.** `crates/whatif/tests/golden/view_binds_its_question.slt`.

**Cost.** None. [It still does not look into the scenario](view_is_refused_for_a_table_that_its_scenario_leaves.md).
