# A folder of a local midnight fell on the day before

State: mended
Class: wrong
Found by: a second reader

**How it showed.** pandas calls the partition of 1 April in Paris `day=2026-03-31 22:00:00.000000Z`. A `date` column got 31 March.

**Cause.** The time was cut off, and the name has no zone.

**Fix.** Such a value is refused for a `date` with `22007`, unless it is midnight. A `timestamp` gets the time in UTC.

**Test.** `load_dates::a_folder_with_a_midnight_of_elsewhere_gives_no_date`.
