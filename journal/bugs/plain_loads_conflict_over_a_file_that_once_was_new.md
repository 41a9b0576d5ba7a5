# Two plain `COPY`s of one file conflict, if `NEW_FILES` has ever taken a file of that name

State: mended
Class: refused
Found by: a tester (a model) of commits and rights

**How it showed.** The second got `40001`, though neither took the file for new. No release had it.

**Cause.** The fix for [load_beside_a_truncate_takes_a_file_twice.md](load_beside_a_truncate_takes_a_file_twice.md) has a stamp keep that its file was once new, also from earlier transactions.

**Fix.** Only a file that the snapshot lacks can have been taken for new.

**Test.** `loads_that_overlap_a_rebuild_take_each_file_once` in `session/tests/it/overlaps.rs`.

**Cost.** None.
