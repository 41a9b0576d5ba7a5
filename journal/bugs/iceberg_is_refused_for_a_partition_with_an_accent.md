# An Iceberg table that is partitioned by a column such as "région" cannot be read

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** `CREATE EXTERNAL TABLE` got `22P04`, "Invalid field name".

**Cause.** The Avro library is stricter about names than Iceberg's writers.

**Fix.** We read manifests ourselves (`lake/src/formats/iceberg/manifests.rs`). The Avro library is given their schema
without logical types, and with a partition's fields named for their ids (`avro.rs`).

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_any_name_and_type_through_changes_of_the_partitioning`.

**Cost.** None.
