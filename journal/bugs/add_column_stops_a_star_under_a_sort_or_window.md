# After `ADD COLUMN`, a `*` under a sort or a window was refused

State: mended
Class: refused
Found by: a tester (a model) of the mends to questions

**How it showed.** `42703`, though nothing read the column.

**Cause.** The fix of `scenario_star_leaves_out_an_added_column` counted the keys that break ties as readers.

**Fix.** A column without values breaks no ties.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** None.
