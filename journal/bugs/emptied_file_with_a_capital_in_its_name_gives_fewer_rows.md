# An emptied `sales_2026_Q2` beside `sales_2026_Q1` gave fewer rows

State: mended
Class: wrong
Found by: a tester (a model) of the manual

**How it showed.** The table had the other file's rows, with no error.

**Cause.** [A name with a capital after a digit](folder_marker_that_starts_with_a_digit_stops_a_table.md) was like no other.

**Fix.** It is like those that differ only in their numbers.

**Test.** `test_an_empty_file_that_may_have_been_data_is_an_error` in `clients/lakes/test_each_format.py`.

**Cost.** None.
