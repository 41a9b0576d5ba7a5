# Under `DMY`, a view is refused whose scenario sets a doubtful date by a subquery

State: mended
Class: refused
Found by: a tester (a model) of the last fixes to captures, dates and purges

**How it showed.** It gets `0A000`. Version 0.4 answers.

**Cause.** [The check of that value](day_first_text_from_a_subquery_sets_a_parameter_month_first.md) excuses named scenarios, but not views.

**Fix.** The promise is withdrawn, and the view is still refused. [Each cast that is left in a plan refuses such a value when it meets one](../where-a-text-becomes-a-date.md#at-the-value). That holds for a view's own texts as well, since a value does not tell who wrote it. To excuse them gave [wrong dates](view_reads_the_month_first_under_dmy.md).

**Test.** `load_dates::with_the_day_first_a_cast_refuses_an_ambiguous_value_wherever_it_is_written`.

**Cost.** The same view with a literal is now refused too. Write `2026-01-04` in it.
