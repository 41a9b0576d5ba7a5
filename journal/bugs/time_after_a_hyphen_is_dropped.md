# `20260301-10:30:00` was loaded as midnight

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The time of day was gone, without an error.

**Cause.** It was read as a time zone's offset.

**Fix.** A hyphen straight after a date is `22007`. An offset with over 59 minutes is `22009`.

**Test.** `golden/texts_that_are_easily_misread.slt`, and `dialect/scalars.sql`.

**Cost.** None.
