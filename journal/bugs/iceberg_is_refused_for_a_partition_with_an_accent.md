# An Iceberg table that is partitioned by a column such as "région" cannot be read

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** `CREATE EXTERNAL TABLE` gets `22P04`, "Invalid field name région".

**Cause.** `Manifest::parse_avro`, which `lake/src/formats/iceberg/manifests.rs` uses, is stricter about names than Iceberg's writers.

**Fix.** None yet. Read manifests by field id.

**Test.** `bugs/open/refused/iceberg_is_refused_for_a_partition_with_an_accent.py`.

**Cost.** None.
