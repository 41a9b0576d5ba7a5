# Under `DMY`, a view that casts `'01/04/2026'` gives 4 January

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** PostgreSQL gives 1 April.

**Cause.** Stored SQL always had the month first, also for the rows that it cast.

**Fix.** [Each cast that is left in a plan refuses such a value when it meets one](../where-a-text-becomes-a-date.md#at-the-value).

**Test.** `load_dates::with_the_day_first_a_cast_refuses_an_ambiguous_value_wherever_it_is_written`.

**Cost.** Under `DMY`, a view over texts that do have the month first is refused too.
