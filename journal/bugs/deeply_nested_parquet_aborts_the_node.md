# A Parquet file of 400 kB, whose column is nested 50,000 deep, aborts the node

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** Any analyst can send one. `COPY … FROM STDIN (FORMAT parquet)` into a temporary table ends the process: "has overflowed its stack". A depth
of 20 loads.

**Cause.** crates/lake/src/parquet_file/ranges.rs, `footer`, hands the schema to the library, which recurses for each level, as `leaves` and `of_part` do.
Nothing bounds the depth.

**Fix.** [The footer's schema is walked first](../foreign-files-and-libraries.md#parquets-schema), also in Delta's checkpoints. Past 256 levels it gets `54001`.

**Test.** `parquet_file::schema::tests` in `lake`, and `copy_files::a_parquet_column_can_be_nested_only_so_deep` in `session`.

**Cost.** One more request for each file of a Delta checkpoint. A file with a column that is nested deeper is refused whole.
