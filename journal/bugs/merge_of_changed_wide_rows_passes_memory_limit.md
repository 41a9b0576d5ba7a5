# A `MERGE` of wide rows that differ took a node to twice its memory

State: mended
Class: crash
Found by: a tester (a model) of changing data

**How it showed.** 4,000 rows of 120 columns, 2 MB in all, took a node of 1 GiB past 2 GiB. So did an `UPDATE … FROM` with the same condition.

**Cause.** Each column that was set got a lookup of its own, with a copy of the keys, and the key was every column that the statement read. No
checkpoint was reached while those were made.

**Fix.** Only the condition has the whole key. A row that meets it is one of the listed ones, so the values are looked up by as few columns as tell
those apart (`Constants::into_found`), which is mostly one. A tester of that fix found that it could choose a long text, so those come last. Making and indexing a lookup reach checkpoints. Sharing the keys in memory was
not enough, since a plan is encoded for other nodes with a copy for each use.

**Test.** `governing::an_update_of_the_wide_rows_that_differ_stays_within_memory` and `constants::tests::a_row_that_is_there_is_found_by_few_columns`.

**Cost.** Counting each key column's values once.
