# Under `DMY`, a view is refused whose scenario sets a doubtful date by a subquery

State: open
Class: refused
Found by: a tester (a model) of the last fixes to captures, dates and purges

**How it showed.** It gets `0A000`. Version 0.4 answers.

**Cause.** [The check of that value](day_first_text_from_a_subquery_sets_a_parameter_month_first.md) excuses named scenarios, but not views.

**Fix.** None was tried. That check stays, since it prevents a wrong answer. `RESET DateStyle` for the statement.

**Test.** `bugs/open/refused/day_first_session_cannot_read_a_view_whose_subquery_sets_a_date.py`.

**Cost.** None.
