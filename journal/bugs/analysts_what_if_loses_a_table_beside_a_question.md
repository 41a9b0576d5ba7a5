# An analyst's `what_if()` got `42P01` beside a question, if it changed a table that nothing read

State: mended
Class: refused
Found by: `random_questions::a_statements_question_equals_a_subquery_whatever_is_beside_it`, seed 16

**How it showed.** The table was said not to exist. An administrator, or the call alone, got rows and a notice.

**Cause.** A table that the scenario only changes leaves the scope, since the question in `FROM` checks that statement. That was applied to the calls' statements too, which no question checks.

**Fix.** It holds only for the statement's own scenario (`forget_idle_tables`).

**Test.** The same.

**Cost.** None.
