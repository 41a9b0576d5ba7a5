# One note of 2 MB among 300,000 short ones makes a Parquet file, as pyarrow writes it by default, many times slower to query and to load

State: open
Class: slow
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: the same rows, written without dictionaries, in the same run.

**Cause.** `rows_at_once` (crates/lake/src/parquet_file/batches.rs) counts every text of a column as the longest in its dictionary: 8 rows to a batch.

**Fix.** None yet.

**Test.** `bugs/long/slow/one_long_text_makes_a_parquet_file_crawl.py`, which is expected to fail.
