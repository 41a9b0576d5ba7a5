# Under `DateStyle DMY`, a scenario that reaches a capture through a view has the month first

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** A column had become a text since the capture, and `WHERE day = '01/04/2026'` picked January 4. No release had this.

**Cause.** The session's own words were checked with each view as a bare list of columns, and so over today's table alone.

**Fix.** [The views stay, with a mark](../where-a-text-becomes-a-date.md). Each statement is bound over every capture that is asked under it, also by a view's question.

**Test.** `load_dates::with_the_day_first_a_scenario_is_checked_over_the_captures_behind_a_view`.

**Cost.** None.
