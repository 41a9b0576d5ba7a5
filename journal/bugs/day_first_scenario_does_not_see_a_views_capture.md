# Under `DateStyle DMY`, statements without a date are refused beside stored SQL that has one

State: mended
Class: refused
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** Over a view that casts a text, `SET $k`, `SWEEP $k` and `WHY NOT EXCEPT` did not find their parameter or condition. A view's sweep over `'01/04/2026'`, and a named scenario's question with such a date, got `0A000`. No release had this.

**Cause.** The session's own words were checked with each view as a bare list of columns. And every sweep's input passed for the session's.

**Fix.** [The views stay, with a mark](../where-a-text-becomes-a-date.md), and a sweep's strings are checked where they are written.

**Test.** `load_dates::with_the_day_first_a_scenario_is_checked_over_the_captures_behind_a_view`, `load_dates::with_the_day_first_the_types_decide_what_is_a_date`.

**Cost.** None.
