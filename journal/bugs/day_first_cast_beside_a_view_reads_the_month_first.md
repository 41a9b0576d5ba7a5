# Under `DateStyle` DMY, some casts beside a view or a scenario read the month first

State: mended
Class: wrong
Found by: a tester (a model) of the settings

**How it showed.** `INSERT INTO bills SELECT CAST(day || '/2026' AS date) FROM` a view stored 01/04 as 4 January, with no error. So did `written::date` in a scenario that was a bound parameter of `what_if`.

**Cause.** Beside stored SQL, which has the month first, casts are refused only if the statement's own tokens have one. Any operand that ended in a string passed for a literal, `date(1 || …)` for a type's precision, and parameters were not looked at.

**Fix.** Only a string that is the whole operand is a literal, and the texts of parameters are searched like the statement's own strings (`casts_to_date`). A string that goes on in the next line is read whole, and one that is cast on its way to `to_date` is not excused.
It is still the tokens that decide: the binder is not told which parts of its text are stored SQL. Dates that were stored cannot be told from right ones.

**Test.** `load_dates::with_the_day_first_no_text_of_the_session_is_read_otherwise`.

**Cost.** None.
