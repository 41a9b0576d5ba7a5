# One damaged inode among a node's segments keeps it from starting

State: mended
Class: faults
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** Each start ended with "Structure needs cleaning", and the intact tables were not served.

**Cause.** The mend of [a replaced catalog](passing_error_at_start_replaces_a_lone_nodes_catalog.md) passed on the error of a look that only decides whether some checksums are tidied away.

**Fix.** They are kept.

**Test.** `a_segment_that_cannot_be_looked_at_keeps_its_checksums_and_stops_no_start` in `crates/store`.

**Cost.** None.
