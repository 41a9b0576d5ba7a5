# Under `DateStyle` DMY, `d + interval '1 day' AS date` was taken for a cast of text

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** It got `0A000` beside a view that has a cast of its own. No release had this.

**Cause.** Since [a fix](day_first_cast_beside_a_view_reads_the_month_first.md), `AS date` counted as a cast after anything but a lone string.

**Fix.** The string of an interval or a time zone is excused too. After other operands, an alias `date` is still taken for a cast beside such a view, as it was after a column.

**Test.** `load_dates::with_the_day_first_no_text_of_the_session_is_read_otherwise`.

**Cost.** None.
