# A circuit repeats the pairs of a search

State: mended
Class: wrong
Found by: the fuzzer's seeds 27, 104 and 7022, in CI

**How it showed.** Over a join on an inequality, a scenario that added many rows to one side gave 8 rows for 4, or sums 24 times too large. It was never released.

**Cause.** A node that has changed too much is given up, and its reader takes its plan in the place of its rows. That is sound in a tree. But a search's pairs are read beside both their sides, so the plan then scanned each side twice under the same names.
The sides were already kept from being given up. The pairs were not.

**Fix.** They are: they are computed whole, and compared with their baseline.

**Test.** Those seeds, in `fuzz::random_scenarios_on_one_node` and `fuzz::functions_in_sql_on_one_node`. The circuits' own property test had passed 5,000 seeds.

**Cost.** Such a scenario stores its pairs once.
