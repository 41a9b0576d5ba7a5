# The workbench added up roots of sums, and a grouping set that was listed twice

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `sqrt(sum(x))` and `sum(x) * sum(y)` got a total. Under `GROUPING SETS (k, k)` a total counted each group twice.

**Cause.** Any function of an amount counted as an amount. Grouping sets were known only by a key that some set lacks.

**Fix.** Only the steps of a bill keep an amount: adding, scaling, rounding and choosing (`keeps_amounts` in `capture/src/grain/trace.rs`). A grouping by the sets' number that masks no key has no total.

**Test.** `http::the_plan_tells_keys_totals_and_subtotals`.
