# Rows that were appended after a voter's death kept their space when dropped

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** 100 MiB stayed for a voter that had died beside an empty table. It came with [the keeping of files](../files-for-a-silent-voter.md).

**Cause.** A version that was only appended to is `carried`: its files are kept by keeping the table's last version.

**Fix.** The controller rewrites the record of such a version, so that it keeps just its own files.

**Test.** `what_had_a_name_when_a_voter_fell_silent…` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
