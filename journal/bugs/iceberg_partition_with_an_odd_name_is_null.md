# An Iceberg partition column whose name has a space, a hyphen, a dot or a first digit is NULL

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** A table partitioned by "Sales Region" had NULL there in every row, with no error.

**Cause.** Writers spell such a name otherwise in a manifest's Avro schema. `Manifest::parse_avro` matched by name, and
gave the missing field its default.

**Fix.** We read manifests ourselves (`lake/src/formats/iceberg/manifests.rs`). The Avro library is given their schema
without logical types, and with a partition's fields named for their ids (`avro.rs`). A field that is not found is an
error.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_any_name_and_type_through_changes_of_the_partitioning` and `test_a_field_that_a_manifest_lacks_is_an_error`.

**Cost.** Captures and pins that were made from such a table are wrong until they are refreshed.
