# One note of 2 MB among 300,000 short ones makes a Parquet file, as pyarrow writes it by default, many times slower to query and to load

State: mended
Class: slow
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: the same rows, written without dictionaries, in the same run.

**Cause.** `rows_at_once` (crates/lake/src/parquet_file/batches.rs) counts every text of a column as the longest in its dictionary: 8 rows to a batch.

**Fix.** If a dictionary has a text of over 4 KiB, the column is read once without copying, to learn how much text each batch would have. A bound from the
column's total was rejected: twenty long notes far apart would have defeated it.

**Test.** `a_long_text_counts_only_where_it_is` in `lake`.

**Cost.** Such a column's pages are decompressed twice.
