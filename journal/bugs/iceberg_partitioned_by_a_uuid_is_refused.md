# An Iceberg table that is partitioned by a `uuid` column cannot be read

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** `CREATE EXTERNAL TABLE` got `22P04`.

**Cause.** The Avro library reads a `fixed` with the logical type `uuid` as if it had a length before it.

**Fix.** We read manifests ourselves (`lake/src/formats/iceberg/manifests.rs`). The Avro library is given their schema
without logical types, and with a partition's fields named for their ids (`avro.rs`).

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`: `test_a_uuid`.

**Cost.** None.
