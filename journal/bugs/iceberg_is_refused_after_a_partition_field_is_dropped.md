# An Iceberg table of format 1 cannot be read once a partition field has been dropped and a row added

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** Format 1 keeps a dropped field with the transform `void`. After the next append each query gets `22P04`.

**Cause.** `Manifest::parse_avro`, which `lake/src/formats/iceberg/manifests.rs` uses, holds an old partitioning to the rules for a new one. So does the parser of the table's metadata.

**Fix.** None yet. Read manifests by field id, without those rules.

**Test.** `bugs/open/refused/iceberg_is_refused_after_a_partition_field_is_dropped.py`.

**Cost.** None.
