# `COMPARE` ignored a key of `GROUP BY` that is a number

State: mended
Class: refused
Found by: an outside review

**How it showed.** `COMPARE SELECT plan_id, sum(x) … GROUP BY 1` got `21000`.

**Cause.** Its default keys were the columns that are no numbers.

**Fix.** It takes [the keys from the plan](../workbench.md), as the workbench does.

**Test.** `http::compare_pairs_rows_by_the_numbers_that_they_are_grouped_by`.

**Cost.** Where other columns told the rows apart already, the result has `plan_id` in place of three columns. `BY` gives the old ones.
