# `ALLOW (SCENARIO name)` lifted a parameter's limit for a value that fails

State: mended
Class: security
Found by: a tester (a model) of the mends to questions

**How it showed.** An analyst could set any value, and so read one customer's fee.

**Cause.** The fix of `allow_scenario_leaves_out_its_parameter` lifted the limit wherever it got no value.

**Fix.** Only a constant widens it, and nothing lifts it.

**Test.** `golden/allowed_scenario_sets_a_parameter.slt`.

**Cost.** None.
