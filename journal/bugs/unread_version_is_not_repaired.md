# A version that a transaction held and had yet to read was neither repaired nor counted

State: mended
Class: faults

Found by: a tester of [the fix for versions that are being read](long_read_is_refused_across_successive_losses.md)

**How it showed.** Eight transactions began between quick updates of a table, and read another. Five disks were emptied, at most two at a time, with the cluster whole
in between. Up to three of the transactions then got `WI002` from that table for good.

**Cause.** A node knew a superseded version's files only if it had loaded its manifest, and repair loads only what names stand for at a pass. Nor was the manifest itself looked after.

**Fix.** Repair and the audit first load each superseded manifest that the node holds (`Manifests::load_held`), and see to its own copies too. One that has a copy and cannot
be loaded within a second counts as a missing copy.

**Test.** `a_superseded_version_is_repaired_while_it_is_held_though_it_is_yet_to_be_read` in `cluster/src/simulation/reading.rs`.

**Cost.** A node reads manifests that its transactions may never need. While it holds one that is lost, each pass and audit takes a second longer.
