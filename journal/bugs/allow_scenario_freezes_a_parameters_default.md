# `ALLOW (SCENARIO name)` froze a default of `now()`

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** Refreshes left out new rows.

**Cause.** The fix of `allow_scenario_leaves_out_its_parameter` wrote the line from its values.

**Fix.** The constant is put into the line's own text.

**Test.** `golden/allowed_scenario_sets_a_parameter.slt`.

**Cost.** None.
