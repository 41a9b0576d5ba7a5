# Under `DMY`, `SET $v = '1.2.3'` can be refused though no capture casts it

State: mended
Class: refused
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** It gets `0A000` if another text of the same aggregation is cast to a date. Version 0.4 refuses it too.

**Cause.** `casts_to_date` (`capture/src/ask/dated_parameters.rs`) takes every text that an operator makes for a carrier of the parameter.

**Fix.** [Each cast that is left in a plan refuses such a value when it meets one](../where-a-text-becomes-a-date.md#at-the-value). This value meets none.

**Test.** `load_dates::with_the_day_first_a_cast_refuses_an_ambiguous_value_wherever_it_is_written`.

**Cost.** As for [a parameter that is cast](day_first_subquery_sets_a_parameter_beside_a_view_that_casts.md).
