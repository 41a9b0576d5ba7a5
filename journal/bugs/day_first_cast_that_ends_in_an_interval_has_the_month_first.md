# Under `DateStyle DMY`, a cast of a text that ends in an interval has the month first

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Over a view, `CAST(written || ' ' || interval '8 hours' AS timestamp)` gives January 4 for April 1. Version 0.4 does so too.

**Cause.** `casts_to_date` goes by tokens, and its exemption for `interval` also applies after `||`.

**Fix.** [The binder decides](../where-a-text-becomes-a-date.md), and the search of tokens is gone. That also mends `'{01\,04\,2026}'` and a string before `AT TIME ZONE` inside `to_date`. Dates that were stored cannot be told from right ones.

**Test.** `load_dates::with_the_day_first_the_types_decide_what_is_a_date`.

**Cost.** Under `DMY`, a statement that reads more than tables is bound once more, and twice if its stored SQL makes a date of a text.
