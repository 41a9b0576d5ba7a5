# In one SELECT under one scenario, two captures of the same query and the table itself give different totals

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `prepare_captures` and `prepare` in capture/src/ask/question.rs give each capture, and the tables, a `Database` that runs the statement's subquery
again (`Earlier::inline` in database.rs). Nothing makes it `repeatable`, and on a cluster each run picks other rows.

**Fix.** None yet.

**Test.** `bugs/open/wrong/scenario_with_a_sum_of_floats_differs_between_its_captures.py`, which is expected to fail.
