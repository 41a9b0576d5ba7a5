# A Parquet file of 220 kB, with 16,000 structs of 400 flags, cannot be loaded or queried on a node of 512 MiB: 53200

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** COPY and a query of the external table both get 53200. The same rows in row groups of 500 load, well under the limit.

**Cause.** crates/lake/src/parquet_file/mod.rs, `fetch`, sizes a batch by the pages' `uncompressed_size`, and not by what they decode to.
crates/exact/src/vector/foreign_nested.rs, `json`, then holds a string for every field of all 16,000 rows at once.

**Fix.** None yet.

**Test.** `bugs/long/refused/parquet_of_repeated_nested_values_runs_out_of_memory.py`, which is expected to fail.
