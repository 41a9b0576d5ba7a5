# After `ADD COLUMN`, an `INSERT` of a union of `*`s was refused

State: mended
Class: refused
Found by: a tester (a model) of the last mends to questions

**How it showed.** `42703`, though the new column took only its own values.

**Cause.** The fix of `insert_drops_a_new_columns_errors` did not look through `UNION ALL`.

**Fix.** It does (`Binder::copies_lacking`).

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** None.
