# A `*` of the table that a statement changes had the captured places

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** After `DROP COLUMN`, `SELECT plans.*` in a subquery began with the dropped column.

**Cause.** Only scans in `FROM` showed today's columns.

**Fix.** The changed row does too.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** None.
