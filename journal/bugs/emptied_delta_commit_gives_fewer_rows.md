# A Delta table whose log has an empty commit is read without that commit: its rows are missing, and the rows that it deleted are back

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** One commit in the middle of the log is cut to 0 bytes, as a power cut leaves a file that was never synced, or a copy that ran out of room.
Queries and a new capture answer without its rows, with no notice. If the commit was a DELETE, the deleted rows count again. A commit that is missing, and an
emptied data file, are errors. A node that has read the table before goes on giving the old answer until the next commit, so two nodes can differ.

**Cause.** crates/lake/src/formats/delta/mod.rs, `State::of`, lists the log without `File::check_written`, and the kernel takes an empty commit for one without
actions. No writer makes such a one.

**Fix.** The engine that the kernel reads through fails on an empty commit, with `58P01`. So only a commit that the replay needs counts, and not one behind a
checkpoint. Its actions are lost, so no right answer can be had.

**Test.** `test_an_emptied_commit_is_an_error` in `clients/lakes/test_each_format.py`.

**Cost.** None.
