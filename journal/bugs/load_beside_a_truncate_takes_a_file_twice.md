# A load that overlaps a `TRUNCATE` leaves a file's rows in the table twice, though `NEW_FILES` is used

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** A rebuild and the routine load both took a new file. Or a file was loaded again while the table was truncated, and was then forgotten.

**Cause.** The merge compared each side's record of files with the base's, which shows neither a truncation nor a file that is loaded again as it was. And it looked for a collision only from the side that committed later, though the side that rewrote counts as the earlier.

**Fix.** A version counts its loads and truncations, and a load [with `NEW_FILES`](plain_load_conflicts_with_a_truncate.md) conflicts with a truncation. Two loads of a file collide if either has taken it for new, which also covers a rebuild by `DELETE`. Other appends still commute with `TRUNCATE`.

**Test.** `loads_that_overlap_a_rebuild_take_each_file_once` in `session/tests/it/overlaps.rs`.

**Cost.** A stored field. The later of the two gets `40001`, or is run again if it is a transaction by itself.
