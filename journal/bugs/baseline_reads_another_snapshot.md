# The baseline over HTTP is of a later snapshot, so others' writes show as the scenario's effect

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** A scenario that changes nothing showed a difference beside refreshes.

**Cause.** The two were transactions of their own.

**Fix.** They are one implicit block.

**Test.** `the_baseline_is_without_the_scenario_and_of_the_same_snapshot` in `whatif/tests/it/http.rs`.

**Cost.** None.
