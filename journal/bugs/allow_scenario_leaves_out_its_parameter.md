# `ALLOW (SCENARIO name)` does not admit that very scenario, if it sets a parameter outside the declared values

State: open
Class: refused
Found by: a tester (a model) of questions

**How it showed.** The parameter is declared `IN (1, 5)`, and the scenario sets it to 10. The capture is made, but that scenario is rerun, or gets `WI001`.

**Cause.** `lines_needed` in `capture/src/scenarios.rs` passes over statements that have no table.

**Fix.** None yet. Admit the value, or refuse the contradiction when the capture is made.

**Way round.** Add the value to the list.

**Test.** `bugs/open/refused/allow_scenario_leaves_out_its_parameter.py`.

**Cost.** None.
