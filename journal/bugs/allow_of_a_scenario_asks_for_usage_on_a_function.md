# An analyst cannot ALLOW a named scenario that calls a function

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The hint asks for USAGE on the function, which cannot be granted.

**Cause.** `lines_needed` (crates/capture/src/scenarios.rs) checks USAGE on all that the scenario has `used`, which now has functions and their tables.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). The scenario's uses go to the same judge as any statement's, and each takes the privilege of its kind.

**Test.** `uses.rs` (`a_call_needs_nothing_of_the_overloads_that_it_does_not_mean`).

**Cost.** None.
