# A few rare inputs were stored otherwise than in PostgreSQL

State: mended
Class: wrong
Found by: a tester of the clients

**How it showed.** Parquet's `2026-03-31 23:59:59.999999999` became 1 April in a `date` column. HTTP stored a zero byte in a
text. An array parameter that was taken for a text was spelt `{"1","2"}`. A CSV's last line `\.` without a line end was
dropped, and in the text format `a\.b` was loaded as `a.b`. The offset `+0090` was 90 minutes.

**Cause.** Nanoseconds were rounded before the cast to a date. The others each lacked a check that PostgreSQL makes.

**Fix.** For a date, nanoseconds are rounded down. An array is spelt as PostgreSQL spells it, that last line is a row, and
the rest are refused. So is a line of the text format that ends in `\.` after other data, where PostgreSQL 15 leaves out all
later lines in silence.
As in PostgreSQL, that format's delimiter can no longer be a character that has a meaning after a backslash.

**Test.** `foreign::times_are_microseconds_in_utc`, `copy_text::chosen_inputs_load_as_in_postgresql`,
`http::statements_run_and_numbers_come_back_as_text` and
`protocol::an_array_that_is_taken_for_a_text_is_spelt_as_in_postgresql`.

**Cost.** An array that is sent as text is read once more.
