# An emptied Parquet file without an ending can pass for a marker

State: open
Class: wrong
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** `fr_2026` was cut to no bytes beside `uk_2026`. The table had the other's rows, with no error or notice.

**Cause.** Only its name tells an empty file from a marker (`family_of` in `lake/src/files/selection.rs`).

**Fix.** Three rules were tried: [by length](empty_file_is_judged_by_its_names_length.md), by the name's start, and [that less some markers](folder_marker_that_starts_with_a_digit_stops_a_table.md). Each that took more names stopped sound tables.
No rule by names can do it: beside `sales.20260301`, `done.20260301` is a marker and `south.20260301` is data. Nor can the last reading, which a node may lack.
`south.parquet.1` is now an error. Any other empty file without an ending, among data without one, gives a notice to a load and to each statement of the table's owner. That is no fix, and other readers are not told.

**Test.** `bugs/open/wrong/emptied_file_with_another_start_gives_fewer_rows.py`. `clients/lakes/test_each_format.py` has the error and the notice.

**Cost.** A marker such as `READY` among Hive's files gives that notice too.
