# An outer join lost rows if it told 1.0 from 1.00 in what a window had picked

State: mended
Class: wrong
Found by: not recorded

**How it showed.** As [outer_join_computes_other_spellings_twice](outer_join_computes_other_spellings_twice.md), with `min(x) OVER (PARTITION BY k)`,
`first_value`, a running sum, or a condition on `row_number()`. Of 80,000 rows of the left side, up to 20,000 were missing.

**Cause.** Only aggregates were known to choose among equal values. A window does too, and orders its peers by value alone.

**Fix.** `algebra/src/stage/copies.rs` also follows a window's results, and the values of its rows if their order matters.

**Test.** `a_side_whose_copies_could_disagree_is_computed_once` in `whatif/tests/it/shuffle.rs`.

**Cost.** Such a side is gathered, and has to fit in memory. So is one that aggregates or sorts by a `numeric`, a float or an
`interval` after its rows were numbered.
