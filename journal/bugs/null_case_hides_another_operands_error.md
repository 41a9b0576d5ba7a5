# A capture missed the error of an operand beside a CASE that is NULL

State: mended
Class: wrong
Found by: the fuzzer

**How it showed.** `whatif-bench fuzz --wide --with-changes --seed 8001528`. `sum(CASE WHEN f > 2 THEN x END * (z % z))` gave a number though a `z` is 0, if a class may change `f`. So did `count(CASE … END + 1 / z)`.

**Cause.** The product was copied into each branch, and `NULL * (z % z)` was folded to NULL. A count also stopped at the first piece that is NULL.

**Fix.** Such a `CASE` stays where it is if another operand can fail in a scenario, and a count tests what can fail first (`provenance/src/split/distribute.rs`).

**Test.** `crates/whatif/tests/golden/errors_beside_a_null_case.slt`.

**Cost.** What the branches of such a `CASE` read tells terms apart, so there may be more of them. Captures that are already stored keep their terms.
