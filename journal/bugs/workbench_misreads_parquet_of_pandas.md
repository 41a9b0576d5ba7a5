# The workbench lost a Parquet file's instants, and a key that was pandas' index

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** A call in the night when the clocks go back lasted -40 minutes. Plans 1, 2 and 3 had no `plan_id`.

**Cause.** The page took the columns from Parquet's schema alone, and not from the writer's notes.

**Fix.** An INT96 that Arrow wrote becomes a `timestamptz`, and a named range index a column.

**Test.** `test_a_parquet_file_of_pandas_keeps_its_index_and_its_instants` in `clients/workbench.py`.

**Cost.** Arrow's INT96 without a zone is proposed as a `timestamptz` too. Its digits are the same.
