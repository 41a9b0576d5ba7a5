# A sound Parquet file of 4 kB, with 2,000 texts of 400 kB among a million empty ones, gets 53200 and takes a node of 256 MiB to 791

State: open
Class: crash
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: the same rows in row groups of 20 long texts.

**Cause.** `rows_at_once` (crates/lake/src/parquet_file/batches.rs) goes by the mean for texts that are in no dictionary.

**Fix.** None yet.

**Test.** `bugs/long/crash/long_texts_in_parquet_still_take_a_node_past_its_memory.py`, which is expected to fail.
