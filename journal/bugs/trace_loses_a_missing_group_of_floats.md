# `trace()` says that no row came and none was dropped, for a missing group whose key is a `date_part()` or a plain numeric

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** No call of March is billable, so a report by `date_part('month', day)` lacks it. `trace()` gave 0 and 0, where 31 came and 31 were dropped.

**Cause.** Probably `Wanted::before_computing` in `whynot/src/trace/wanted.rs`. A key with several spellings is shown through a `min`, so a condition on it passes for one on an aggregate.

**Fix.** None yet. Treat such a column as the key that it is.

**Way round.** Use `extract`, or cast the key to `numeric(p, s)`.

**Test.** `bugs/open/wrong/trace_loses_a_missing_group_of_floats.py`.

**Cost.** None.
