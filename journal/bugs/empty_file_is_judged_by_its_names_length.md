# An empty file among Parquet files was judged by its name's length

State: mended
Class: wrong
Found by: a tester (a model) of the mends to loads and lakes

**How it showed.** An emptied `000000_0_copy_1` still gave fewer rows. And the marker `COMPLETE` stopped a table of `000000_0`, which was in no release.

**Cause.** [The first fix](emptied_parquet_file_of_another_name_gives_fewer_rows.md) compared the lengths of names without an ending.

**Fix.** It compares what comes before their first digit. A name with neither an ending nor a digit cannot be told from a marker's.

**Test.** `test_an_empty_file_that_may_have_been_data_is_an_error` in `clients/lakes/test_each_format.py`.

**Cost.** None.
