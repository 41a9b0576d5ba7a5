# After `ADD COLUMN`, a scenario's `INSERT` hid the errors of the new column's value

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** A division by zero, or a NULL under `NOT NULL`, was answered.

**Cause.** The fix of `scenario_star_leaves_out_an_added_column` dropped any value for that column.

**Fix.** It drops only the column's own values, and refuses others.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** None.
