# An Iceberg table of format 3 cannot be read while it keeps any snapshot from its days in format 1: 22P04, as if its metadata were damaged

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Iceberg's Java library leaves out a snapshot's `sequence-number` when it is 0, as it is for all of format 1. The same table is read in format
2. The old snapshot is not even the current one.

**Cause.** crates/lake/src/formats/iceberg/mod.rs, `metadata_in`, gives the library all snapshots, and its format 3 has no default for that field.

**Fix.** None yet.

**Test.** `bugs/open/refused/iceberg_upgraded_from_format_1_to_3_is_unreadable.py`, which is expected to fail.
