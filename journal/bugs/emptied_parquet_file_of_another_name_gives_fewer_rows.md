# An emptied Parquet file gave fewer rows, unless its name ended in `.parquet`

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** Hive's `000001_0` was left empty by its writer. An external table answered without its rows, and a load gave no notice.

**Cause.** An empty file was taken for a text by its name, though the statement said Parquet.

**Fix.** Among Parquet files, an empty one is unfinished if it has the others' ending, or [is numbered as they are](empty_file_is_judged_by_its_names_length.md). Any other may be a marker.

**Test.** `test_an_empty_file_that_may_have_been_data_is_an_error` in `clients/lakes/test_each_format.py`.

**Cost.** None.
