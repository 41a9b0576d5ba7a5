# The workbench refused a Parquet file with a NaN in pandas' notes

State: mended
Class: refused
Found by: a tester (a model) of the mends to loads and lakes

**How it showed.** The page said that they are no JSON. It came with [a fix](workbench_misreads_parquet_of_pandas.md), and was in no release.

**Cause.** Python writes a bare `NaN`.

**Fix.** The page does without such notes, as the server does.

**Test.** The end of `test_a_parquet_file_of_pandas_keeps_its_index_and_its_instants` in `clients/workbench.py`.

**Cost.** None.
