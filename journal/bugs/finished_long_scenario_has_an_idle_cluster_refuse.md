# After one analyst's long scenario has ended, the idle cluster refuses nearly all of another user's dashboard: "would wait 0.0 s for others"

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Ledger::release (cluster/src/gate/ledger.rs) adds a long statement's whole cost to its user's load at the moment when it ends, as if it had been
asked for in the last six seconds. While that fades, `left_for` takes the idle cluster for full of her work, so `wait_allowed_s` is 0 for every user who sends
more statements.

**Fix.** None yet.

**Test.** `bugs/long/faults/finished_long_scenario_has_an_idle_cluster_refuse.py`, which is expected to fail.
