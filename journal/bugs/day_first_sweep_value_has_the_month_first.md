# Under `DateStyle DMY`, a sweep's value has the month first

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** `'01/04/2026'` was January 4 to a named scenario with `trim($d)::date`, and in a list with a typed date. No release had this.

**Cause.** An input was checked only where it was read whole as a date.

**Fix.** A sweep's string is refused where it is written, if it can be such a date. A text from a query is refused in any cast that it has a part in.

**Test.** `load_dates::with_the_day_first_the_types_decide_what_is_a_date`.

**Cost.** Under `DMY`, a sweep cannot list `'1.2.3'`, as in version 0.4.
