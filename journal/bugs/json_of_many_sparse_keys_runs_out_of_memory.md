# A JSON file of 2 MB, whose events each have two of 600 keys, cannot be loaded on a node of 512 MiB: 53200

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The load fails for memory. The same objects load if spaces pad each to 500 bytes.

**Cause.** crates/load/src/json/objects.rs cuts chunks by bytes alone, and crates/load/src/json/mod.rs, `rows`, takes 16 bytes for each column of each of a
chunk's 50,000 objects.

**Fix.** A chunk is cut further, so that the defaults of all its rows' columns take at most 16 MiB.

**Test.** `bugs/checks/json_of_many_sparse_keys_runs_out_of_memory.py`, since only a node's memory shows it.

**Cost.** Wide tables are loaded from JSON in smaller batches.
