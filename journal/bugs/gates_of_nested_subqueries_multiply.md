# A query with nested subqueries that could fail never ended

State: mended
Class: slow
Found by: random queries

**How it showed.** A random statement over seven rows, with a correlated subquery inside another behind a `CASE`, ran for minutes once its first try had failed. Version 0.2 failed at once.

**Cause.** Each gate and sieve is a copy of the outer rows, and what can fail in those copies is gated in its turn by each subquery around them. Only the size of one gate was bounded, and not their number.

**Fix.** A subquery that would grow by more than 4,000 operators is left without gates (`algebra/src/gate.rs`).

**Test.** `crates/whatif/tests/golden/nested_subqueries_that_can_fail.slt`.

**Cost.** Such a subquery may fail though no row asks for it.
