# While an administrator's scenario is absent, any analyst's scenario of that name decides what the administrator's function, view and scenario give

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `spring` is dropped, to be made again. Bob, who has no right at all, makes one. The administrator's `SELECT expected()` gives his number,
with no notice. So do a view over `spring.takings` and a scenario that is stacked on `spring`.

**Cause.** `named_in_function` (crates/tables/src/write_out/functions.rs) skips the check of the scenario's maker together with the capture's, if the capture is
the one that was recorded. `as_bound` (write_out.rs) and `write_out` (crates/capture/src/scenarios.rs) have no such check.

**Fix.** One rule for every name that is looked up anew (`tables/src/makers.rs`): it takes a capture or a scenario only from a role that the text's owner
trusts, or from whoever had that name when the text was stored. Views, functions and scenarios record those makers, and the upgrade records them for older
texts. That replaced the list of captures which only functions had. See [the decision](../names-that-are-looked-up-anew.md).

**Test.** `uses::a_stored_text_takes_a_capture_or_a_scenario_only_from_its_first_maker_or_a_trusted_one`, over ten ways to name one in a view and in a scenario.
For texts of 0.6, the end of `formats/stored-calls.slt`.

**Cost.** A scenario that is stacked on another analyst's, which did not exist yet or has changed hands by a drop, needs `REFRESH SCENARIO`. A view with
questions is parsed twice more at each reading.
