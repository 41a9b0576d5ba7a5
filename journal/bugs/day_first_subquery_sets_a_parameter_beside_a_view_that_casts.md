# Under `DMY`, a subquery's date for a parameter has the month first beside a view that casts a text

State: mended
Class: wrong
Found by: a tester (a model) of the last fixes to captures, dates and purges

**How it showed.** `SET $d = (SELECT '01/04/2026')` gives 4 January if the question also reads such a view. Version 0.4 does too.

**Cause.** [The check of that value](day_first_text_from_a_subquery_sets_a_parameter_month_first.md) is not made under `Dates::AsStored`.

**Fix.** [Each cast that is left in a plan refuses such a value when it meets one](../where-a-text-becomes-a-date.md#at-the-value). It no longer matters who has set the parameter.

**Test.** `load_dates::with_the_day_first_a_cast_refuses_an_ambiguous_value_wherever_it_is_written`.

**Cost.** Under `DMY`, a scenario with a text is rerun if the capture's residual casts a text with the month first.
