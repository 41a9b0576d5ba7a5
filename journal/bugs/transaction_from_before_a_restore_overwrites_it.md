# A transaction that stays open across a restore undoes it, and erases later rows

State: mended
Class: lost
Found by: a tester (a model) of backups and recoveries

**How it showed.** A client had sent `BEGIN` and a `SELECT`. The table was dropped, restored and written to. The client's `UPDATE` then brought the dropped version back, and its `INSERT` the dropped version's columns.

**Cause.** A restore copies ids and version numbers. A commit's merge takes those for proof that its snapshot is an ancestor of what there is.

**Fix.** Nothing commits that was made from [a snapshot of another history](../one-history.md). A block gets `40001`, and a statement by itself starts again.

**Test.** `nothing_that_was_begun_before_a_restore_is_merged_with_what_that_brings` in `session/tests/it/overlaps.rs`.

**Cost.** None.
