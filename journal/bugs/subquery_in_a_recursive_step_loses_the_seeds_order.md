# A correlated subquery or a function in a recursion's step makes all its rounds, the seed too, come sorted by value

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The seed is sorted by priority, and LIMIT 1 takes account 1 for account 3. Control: a constant in the place of the subquery.

**Cause.** order_of_recursion in language/src/build/inherit.rs hands the seed's order on only if goes_row_by_row. A subquery that is decorrelated over a domain
reads the last round twice, and one with a LIMIT becomes a window, so RowByRow::of in algebra/src/recursion/partition.rs gives up.

**Fix.** The step inherits the last round's order as any plan would, from the scan that leads it. The copies that subqueries read do not count.

**Test.** `dialect/runs.sql`, and `whatif-bench fuzz --orders`.

**Cost.** The seed's keys are carried, where the order shows.
