# A named scenario changed a dropped table that had lost its name before the scenario was made

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `moorings` was renamed, captured and dropped. A new `moorings` was made, and a scenario for that. Once the new table was dropped too, the scenario changed the capture of the first.

**Cause.** Since `former_name_is_lost_on_the_way`, a capture knows the former names of a dropped table. But a new scenario ruled out only tables that existed (`named_scenario_passes_to_a_former_namesake`).

**Fix.** It also rules out those that only captures know (`capture/src/scenarios.rs`).

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** None.
