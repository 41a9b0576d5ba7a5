# A JSON file of 2 MB, whose events each have two of 600 keys, cannot be loaded on a node of 512 MiB: 53200

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The load fails for memory. The same objects load if spaces pad each to 500 bytes.

**Cause.** crates/load/src/json/objects.rs cuts chunks by bytes alone, and crates/load/src/json/mod.rs, `rows`, takes 16 bytes for each column of each of a
chunk's 50,000 objects.

**Fix.** None yet.

**Test.** `bugs/long/refused/json_of_many_sparse_keys_runs_out_of_memory.py`, which is expected to fail.
