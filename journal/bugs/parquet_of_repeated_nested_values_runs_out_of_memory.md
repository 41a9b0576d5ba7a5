# A Parquet file of 220 kB, with 16,000 structs of 400 flags, cannot be loaded or queried on a node of 512 MiB: 53200

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** COPY and a query of the external table both get 53200. The same rows in row groups of 500 load, well under the limit.

**Cause.** crates/lake/src/parquet_file/mod.rs, `fetch`, sizes a batch by the pages' `uncompressed_size`, and not by what they decode to.
crates/exact/src/vector/foreign_nested.rs, `json`, then holds a string for every field of all 16,000 rows at once.

**Fix.** A batch is [sized by what its largest rows decode to](../foreign-files-and-libraries.md#a-batchs-size), which the pages tell. A row of over 256 MiB
gets `53400`.

**Test.** `parquet_file::batches::tests` in `lake`, and `bugs/checks/parquet_of_repeated_nested_values_runs_out_of_memory.py`.

**Cost.** The pages of lists, and the dictionaries of texts, are unpacked twice.
