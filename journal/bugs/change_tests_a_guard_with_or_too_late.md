# A change fails on a row that its guard leaves out, if the guard's branches share a condition

State: mended
Class: refused
Found by: the fuzzer, with `--bills --wide` at seed 1370

**How it showed.** `UPDATE t SET v = 2 WHERE (k BETWEEN 3 AND 5 OR k >= 3) AND 8 / k = 2` gets `22012` if some `k` is 0, and PostgreSQL answers.
So does a `DELETE`, and so do both as scenarios. A `SELECT` with that condition answers.

**Cause.** By reading. We test a change's conditions cheapest first, as PostgreSQL does (`language/src/bind/qualify.rs`). But it first takes out of an `OR` what all branches share,
which here leaves only `k >= 3`. We count all three comparisons, and so divide first. With `BETWEEN 2 AND 5` nothing is shared, and PostgreSQL fails too.

**Fix.** The binder takes shared conditions out before it orders them, with the optimiser's function (`algebra::factored`). One that can fail [stays behind its guards](shared_division_leaves_its_guard_behind_in_the_or.md).

**Test.** `golden/guard_with_a_shared_condition.slt`.

**Cost.** None.
