# Under `DateStyle` DMY, odd spellings of a date beside a capture or a view had the month first

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Inside the statements of a `what_if`, a date that went on in the next line, had an escape or had commas was read as 4 January. So was an escaped member of an array, and `to_timestamp('01/04/2026' - d)`.

**Cause.** SQL in a string was only split at quotes and commas, and any string after `to_timestamp(` was excused.

**Fix.** Such SQL is read by its tokens, as the statement is. An array's escapes are left out, and a string is excused only if it reaches the function as text (`language/src/parse/dates.rs`).

**Test.** `load_dates::with_the_day_first_no_text_of_the_session_is_read_otherwise`.

**Cost.** None.
