# A month that pandas shows as 2026-03 is loaded from Parquet as 674

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** `COPY` into a text column stored `674`, and `INFER` made a `bigint`.

**Cause.** Any extension type was taken for its storage.

**Fix.** Days, months, quarters and years are shown as pandas shows them (`lake/src/parquet_file/pandas.rs`). Integers
of any other extension type, and Spark's intervals, get `0A000`, and an external table leaves them out.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_integers_that_stand_for_something_else_are_not_taken_for_numbers`.

**Cost.** An external table that has such a column as a `bigint` needs `REFRESH COLUMNS`.
