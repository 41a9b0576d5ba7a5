# An emptied Parquet file without an ending can pass for a marker

State: mended
Class: wrong
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** `fr_2026` was cut to no bytes beside `uk_2026`. The table had the other's rows, with no error or notice.

**Cause.** Only its name tells an empty file from a marker (`family_of`, now gone).

**Fix.** Three rules were tried: [by length](empty_file_is_judged_by_its_names_length.md), by the name's start, and [that less some markers](folder_marker_that_starts_with_a_digit_stops_a_table.md). Each that took more names stopped sound tables.
No rule by names can do it: beside `sales.20260301`, `done.20260301` is a marker and `south.20260301` is data. Nor can the last reading, which a node may lack.
So the doubt now goes the other way (`emptied` in `lake/src/files/selection.rs`). Among Parquet data an empty file is an error, for loads too, unless it would be left out even with bytes, stands for a folder, or lacks an ending that all data has.
A number is no ending, or `sales.20260302` would lack that of `sales.20260301`. Nor is `.north` trusted to tell of `.south`.
S3's listing drops the slash of an empty folder's object, so a request for each such key tells it from a file.

**Test.** `test_an_empty_file_that_may_have_been_data_is_an_error` in `clients/lakes/test_each_format.py`, and `an_empty_object_among_parquet_files_is_an_error_unless_it_stands_for_a_folder` in `copy_s3.rs`.

**Cost.** A marker such as `READY` among Hive's files, which have no ending, stops the table until it is removed or a pattern leaves it out.
