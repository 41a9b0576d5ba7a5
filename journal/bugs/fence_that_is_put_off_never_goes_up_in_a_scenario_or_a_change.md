# The fence that is put off never went up under a scenario, in a change, or in `sources()`

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions

**How it showed.** [The query](condition_on_a_numeric_key_enters_a_materialized_query.md) still got `22012` there, as in version 0.4.

**Cause.** Those plans are pruned before they are tried, which took the fence's mark out. `sources()` bound the query again without its fences.

**Fix.** The mark stays until the plan is optimised. `sources()` puts all fences up if the capture has one, and traces its rows through them.

**Test.** `golden/computed_key_of_a_dropped_row.slt`.

**Cost.** None.
