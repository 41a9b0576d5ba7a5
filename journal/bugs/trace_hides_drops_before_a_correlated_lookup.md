# `trace()` says that a filter drops nothing, if the column asked about comes from a subquery that looks up a range

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** A call's tier is `(SELECT max(lo) FROM tiers WHERE lo <= seconds)`. Of the top tier's 241 calls a filter drops 80. `trace()` said 161 and 0.

**Cause.** Probably `Trace::joined` in `whynot/src/trace/mod.rs`. The subquery takes its outer values from the filtered rows, so a dropped row finds no tier.

**Fix.** None yet. Compute the subquery for the rows before the filter.

**Way round.** Write the lookup as a `CASE`.

**Test.** `bugs/open/wrong/trace_hides_drops_before_a_correlated_lookup.py`.

**Cost.** None.
