# An Iceberg manifest, or a list of manifests, of 300 kB whose Avro record holds itself aborts the node that reads it

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** "has overflowed its stack". A manifest of plain rubbish gets 22P04. A bound on Parquet's depth would not mend this.

**Cause.** crates/lake/src/formats/iceberg/avro.rs, `open`, and `ManifestList::parse_with_version` in manifests.rs decode by the file's own schema, which may be
recursive.

**Fix.** [The values are passed over first](../foreign-files-and-libraries.md#avro), within bounds on their depth and their number, in manifests and in their
lists.

**Test.** `avro_bounds::tests` in `lake`, and `bugs/mended/recursive_avro_manifest_aborts_the_node.py`.

**Cost.** A manifest is unpacked twice.
