# `ALLOW (SCENARIO name)` does not admit that very scenario, if it sets a parameter outside the declared values

State: mended
Class: refused
Found by: a tester (a model) of questions

**How it showed.** The parameter is declared `IN (1, 5)`, and the scenario sets it to 10. The capture is made, but that scenario is rerun, or gets `WI001`.

**Cause.** `lines_needed` in `capture/src/scenarios.rs` passes over statements that have no table.

**Fix.** The parameter's list or range is widened to have the value, and the notice tells the new line. A value that comes from a subquery or an input widens nothing. An older capture gets it by `ALTER CAPTURE … ALLOW (SCENARIO name)`.

**Test.** `golden/allowed_scenario_sets_a_parameter.slt`.

**Cost.** None.
