# An Iceberg table whose metadata keeps many old schemas takes a node far past --memory-mib

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** 600 columns and 1,500 schemas, as a pipeline leaves that alters its table every day, are 59 MiB of metadata. Attaching the table takes a node
of 512 MiB to about 790, at which the kernel would end it on a machine of that size. Only then does the statement get 53200, so the table cannot be read either.
Only one of the schemas is needed.

**Cause.** crates/lake/src/formats/iceberg/mod.rs, `metadata_in`, parses all of "schemas" into a serde_json::Value, many times its size, in one call with no
checkpoint, and then throws their fields away.

**Fix.** None yet.

**Test.** `bugs/long/crash/iceberg_metadata_with_many_schemas_passes_the_memory_limit.py`, which is expected to fail.
