# avg of floats that are all -0 is -0, where PostgreSQL gives 0

State: open
Class: wrong
Found by: a developer (a model), while testing [repeated sums](repeated_sum_of_floats_is_one_that_postgresql_cannot_give.md)

**How it showed.** `SELECT avg(x)` over one row of `'-0'::float8`. Their `sum` is -0 in both.

**Cause.** PostgreSQL's mean starts from 0, and ours is the sum over the count (`language/src/build/aggregate.rs`).

**Fix.** None yet. To add 0 to the sum would do, but `Risks::is_mean` then has to know that form, or every such mean in a materialised query gets a side check.

**Test.** `bugs/open/wrong/mean_of_negative_zeros_keeps_their_sign.py`, which is expected to fail.
