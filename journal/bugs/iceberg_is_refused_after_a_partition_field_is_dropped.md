# An Iceberg table of format 1 cannot be read once a partition field has been dropped

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** After the next append, every query got `22P04`.

**Cause.** The library held an old partitioning, with its `void` field, to the rules for making a new one.

**Fix.** We read manifests ourselves (`lake/src/formats/iceberg/manifests.rs`). The Avro library is given their schema
without logical types, and with a partition's fields named for their ids (`avro.rs`). Only `identity` fields are looked
at, and the table's own partitionings and orders are not parsed.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`: `test_a_field_of_format_1_that_was_dropped`.

**Cost.** The metadata's JSON is passed over once more.
