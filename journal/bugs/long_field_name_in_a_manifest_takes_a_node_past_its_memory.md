# An Iceberg manifest of 150 kB takes a node of 512 MiB past 1,600: 100,000 small records have a field whose name is 50 kB

State: open
Class: crash
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: a name of one letter gets an error.

**Cause.** `Pass::value` (crates/lake/src/formats/iceberg/avro_bounds.rs) counts values, but the library copies a field's name into each record that it decodes.

**Fix.** None yet.

**Test.** `bugs/long/crash/long_field_name_in_a_manifest_takes_a_node_past_its_memory.py`, which is expected to fail.
