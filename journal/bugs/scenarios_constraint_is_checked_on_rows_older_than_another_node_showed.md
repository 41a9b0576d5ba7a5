# After one node has shown a new contract, another still answers a scenario that deletes its plan, where PostgreSQL gives 23503

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** It takes no fault, and then comes once in 50 to 200 tries. Here the writer's node is paused for milliseconds, which makes it one in ten. In
the control the scenario also names `contracts`, and is never answered the old way.

**Cause.** `catch_up` in session/src/resolve.rs asks the catalog only if a name that has been looked up so far is being changed. The other table of a foreign
key is looked up later, by `Supposed::linked` in capture/src/ask/constraints.rs, in the snapshot that lags.

**Fix.** None yet.

**Test.** `bugs/long/wrong/scenarios_constraint_is_checked_on_rows_older_than_another_node_showed.py`, which is expected to fail.
