# An outer join lost rows if it told 1.0 from 1.00 in a minimum or a group's key

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `l LEFT JOIN (SELECT k, min(x) AS m FROM r GROUP BY k) g ON g.m::text = l.t`, with `l` replicated, `x` of type `numeric`, 32 cores and
`shrink_thresholds = 64`. Of the 80,000 rows of `l`, between 11,000 and 18,000 were missing, and as many doubled. So with `GROUP BY k, x`.

**Cause.** The sharded side is computed twice, once for the rows that match and once for those that do not. On several cores the two copies chose
different ones of several equal values. Only sums of floats were known to differ.

**Fix.** `algebra/src/stage/copies.rs` follows such values up to the join. If a filter or the join's condition can tell them apart, the side is computed once.

**Test.** `a_side_whose_copies_could_disagree_is_computed_once` in `whatif/tests/it/shuffle.rs`.

**Cost.** Such a side is gathered, and has to fit in memory. So is one that aggregates, sorts or limits by such a value again. A comparison by value is planned as before.
