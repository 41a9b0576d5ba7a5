# An ordinary user's load into a table with a primary key never commits, while single rows are inserted through other nodes

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** Without the key, or without the inserts, the load takes seconds. With both, it has no reply after a minute, though no key is repeated.

**Cause.** `check_merged` in constraints/src/writes.rs reads the whole load's keys again in each attempt to commit, and keeps nothing of the last. So each
attempt loses to the next insert. Only an administrator may reserve a turn (tables/src/turns.rs).

**Fix.** None yet.

**Test.** `bugs/long/crash/load_under_a_primary_key_never_commits_beside_inserts.py`, which is expected to fail.
