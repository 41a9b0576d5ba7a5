# On an idle cluster, a query of 5 ms waits for all its `queue_timeout` while one long statement with the same words runs

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** The two differ only in a number. By default the quick one is held for 1 s. A session that has raised `queue_timeout`, so as not to be
refused, is held for that long or until the other ends. The same query with another alias is answered at once.

**Cause.** `Ledger::objection` in cluster/src/gate/ledger.rs gives `Ruling::Later` while any booking of the shape is unmeasured, also one that has long stood
aside. `offer` prices the newcomer at half that booking's age, so it is no longer light. A shape leaves out all values (`ticket.rs`).

**Fix.** None yet.

**Test.** `bugs/long/faults/quick_statement_waits_for_a_long_one_of_its_shape.py`, which is expected to fail.
