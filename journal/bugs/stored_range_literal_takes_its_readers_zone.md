# A stored range's literal is read in its reader's time zone

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** A view with `'[2026-06-01,)'::tstzrange` that was made in Berlin counted 21 rows in New York, for 27. So did a named scenario and a function. It was never released.

**Cause.** A stored string is tagged with its maker's zone if the reader would take it for another instant. It was tried only as a timestamp and as an array.

**Fix.** It is tried as a range too.

**Test.** `golden/stored_ranges_keep_their_zone.slt`.

**Cost.** None.
