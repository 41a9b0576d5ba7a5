# After one node has shown a new contract, another still answers a scenario that deletes its plan, where PostgreSQL gives 23503

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** It takes no fault, and then comes once in 50 to 200 tries. Here the writer's node is paused for milliseconds, which makes it one in ten. In
the control the scenario also names `contracts`, and is never answered the old way.

**Cause.** `catch_up` in session/src/resolve.rs asks the catalog only if a name that has been looked up so far is being changed. The other table of a foreign
key is looked up later, by `Supposed::linked` in capture/src/ask/constraints.rs, in the snapshot that lags.

**Fix.** The tables that foreign keys join to the changed ones are looked up before it is decided whether the snapshot lags, and count as read for their rows.

**Test.** The first case of `what_a_scenario_brings_is_not_older_than_another_node_has_shown` in `writes.rs`.

**Cost.** Such a scenario asks the catalog while a linked table is being written.
