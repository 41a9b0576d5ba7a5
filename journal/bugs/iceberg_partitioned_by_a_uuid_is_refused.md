# An Iceberg table that is partitioned by a uuid column cannot be read

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** `CREATE EXTERNAL TABLE` gets `22P04`, "Failure in conversion with avro". Without partitions the same file is read.

**Cause.** `Manifest::parse_avro` probably reads the 16 fixed bytes as a string with a length.

**Fix.** None yet. Read manifests by field id, with the specification's types.

**Test.** `bugs/open/refused/iceberg_partitioned_by_a_uuid_is_refused.py`.

**Cost.** None.
