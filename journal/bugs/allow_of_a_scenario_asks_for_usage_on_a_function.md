# An analyst cannot ALLOW a named scenario that calls a function

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The hint asks for USAGE on the function, which cannot be granted.

**Cause.** `lines_needed` (crates/capture/src/scenarios.rs) checks USAGE on all that the scenario has `used`, which now has functions and their tables.

**Fix.** None yet.

**Test.** `bugs/open/refused/allow_of_a_scenario_asks_for_usage_on_a_function.py`, which is expected to fail.
