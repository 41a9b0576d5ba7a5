# While an administrator's scenario is absent, any analyst's scenario of that name decides what the administrator's function, view and scenario give

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `spring` is dropped, to be made again. Bob, who has no right at all, makes one. The administrator's `SELECT expected()` gives his number,
with no notice. So do a view over `spring.takings` and a scenario that is stacked on `spring`.

**Cause.** `named_in_function` (crates/tables/src/write_out/functions.rs) skips the check of the scenario's maker together with the capture's, if the capture is
the one that was recorded. `as_bound` (write_out.rs) and `write_out` (crates/capture/src/scenarios.rs) have no such check.

**Fix.** None yet.

**Test.** `bugs/open/security/analysts_scenario_stands_in_under_a_function.py`, which is expected to fail.
