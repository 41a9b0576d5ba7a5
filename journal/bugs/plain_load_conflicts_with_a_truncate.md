# A plain load from files conflicted with a `TRUNCATE`

State: mended
Class: refused
Found by: a tester (a model) of the changed checks

**How it showed.** The second to commit got `40001`, though appends are promised not to conflict with it, and did not in 0.4.

**Cause.** [An earlier fix](load_beside_a_truncate_takes_a_file_twice.md) could not tell which files a load had taken again, so it let no load overlap a truncation.

**Fix.** A file's stamp counts its repeated loads. Only a load with `NEW_FILES`, which has read the record, conflicts with a truncation.

**Test.** `loads_that_overlap_a_rebuild_take_each_file_once` in `session/tests/it/overlaps.rs`.

**Cost.** A stored byte for each file.
