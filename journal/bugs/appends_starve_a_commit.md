# While others insert single rows, a transaction that updates the table cannot commit

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `COMMIT` tried 200 times, could not be stopped, and ended in `40001`.

**Cause.** Commits are optimistic, and the slower writer always lost.

**Fix.** After three losses a commit asks all nodes to hold back commits and merges of its names, for twice its last
attempt (`load/src/turns.rs`). A commit can also be stopped again between its attempts.

**Test.** `a_stream_of_inserts_does_not_starve_a_slower_commit` in `session/tests/it/transactions.rs`.

**Cost.** Other writers of those tables wait meanwhile, and for up to 10 s if the reserving node dies. There is a new
broadcast, which a node of 0.2 ignores.
