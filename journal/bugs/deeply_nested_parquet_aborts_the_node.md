# A Parquet file of 400 kB, whose column is nested 50,000 deep, aborts the node

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** Any analyst can send one. `COPY … FROM STDIN (FORMAT parquet)` into a temporary table ends the process: "has overflowed its stack". A depth
of 20 loads.

**Cause.** crates/lake/src/parquet_file/ranges.rs, `footer`, hands the schema to the library, which recurses for each level, as `leaves` and `of_part` do.
Nothing bounds the depth.

**Fix.** None yet.

**Test.** `bugs/long/crash/deeply_nested_parquet_aborts_the_node.py`, which is expected to fail.
