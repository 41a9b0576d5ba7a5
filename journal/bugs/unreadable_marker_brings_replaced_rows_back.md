# A marker that could not be looked at was taken for absent

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** While the disk failed for `_committed_2` or `.hoodie`, rows that had been replaced were read.

**Cause.** An error was forgiven for whatever is no data. But these decide what is.

**Fix.** It is not forgiven for a marker of a commit, or for what may be a table's metadata.

**Test.** `load_folders::a_marker_that_cannot_be_looked_at_is_not_taken_for_absent`.

**Cost.** None.
