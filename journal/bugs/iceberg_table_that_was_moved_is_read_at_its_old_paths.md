# After an Iceberg table is moved to another folder, a node that has read it goes on reading the old files, and fails for good once they are deleted

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The table is moved as `rewrite_table_path` and `register_table` do it: new paths, the same uuid and snapshot. The catalog names the new
metadata, and the node reads that. But every query gets 58P01 for the old file, also after DROP TABLE and CREATE, until a restart or the next commit.

**Cause.** crates/lake/src/formats/iceberg/mod.rs, `identity`, has no path in it, and crates/lake/src/lakes.rs, `read_in`, reuses a reading of the same
identity.

**Fix.** A snapshot is known by its manifest list's path and the content of its schema.

**Test.** `bugs/mended/iceberg_table_that_was_moved_is_read_at_its_old_paths.py`.

**Cost.** [As for its twin](iceberg_answers_by_metadata_that_was_given_up.md).
