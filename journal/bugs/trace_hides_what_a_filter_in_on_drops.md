# `trace()` says that a join drops nothing, if it drops rows by a filter in its `ON` and the condition is about the joined table

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** `ON … AND cu.status = 'active'` drops two of the North's three calls. `trace()` said that one came and none was dropped.

**Cause.** `Wanted::before_joining` finds a row's region by the whole `ON`, so a row that fails it has none.

**Fix.** None yet. Find the partner by the join's keys, and count the rest of `ON` as what drops.

**Way round.** Put the filter in `WHERE`.

**Test.** `bugs/open/wrong/trace_hides_what_a_filter_in_on_drops.py`.

**Cost.** None.
