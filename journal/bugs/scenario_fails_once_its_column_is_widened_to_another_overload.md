# A named scenario with fee(n) gets 42883 "fee(numeric) does not exist" once n becomes a numeric, though that function exists. 0.6 answers

State: open
Class: refused
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** REFRESH SCENARIO mends it. Control: the same statement, typed.

**Cause.** `bind` (crates/capture/src/scenarios.rs) records only the chosen overload, and a scenario, unlike a view, keeps no column from being retyped.

**Fix.** None yet.

**Test.** `bugs/open/refused/scenario_fails_once_its_column_is_widened_to_another_overload.py`, which is expected to fail.
