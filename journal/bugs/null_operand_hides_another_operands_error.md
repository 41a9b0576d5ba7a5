# A capture missed the error of an operand in a row where another operand is NULL

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `count(f * x * (10 / z))` gave a number though a row has `z = 0`, if `x` is NULL in that row and a class may change `f`. So did `count(10 / f + x + 10 / g)` under a scenario that makes `f` NULL and `g` zero,
and `sum((f * x + g * y) * (10 / z))` where `x` and `y` are both NULL. PostgreSQL gives `22012`.

**Cause.** A sum or product is taken apart into pieces, and a row counts if none is NULL. That test was an `AND` over the fixed pieces and an `OR` over the others, and each stops at the first NULL.

**Fix.** The pieces that can fail share the first test, which is `greatest` over their `IS NULL`s and so computes each (`null_tests` in `provenance/src/split/distribute.rs`).
Of 2,400 random scenarios that were aimed at this, 22 differed from PostgreSQL before, and none after.

**Test.** `crates/whatif/tests/golden/errors_beside_a_null_operand.slt`.

**Cost.** A fixed piece that can fail is computed twice at capture if another piece may be NULL. Captures that are already stored [are in doubt](older_records_keep_their_mistakes.md) until they are refreshed, if they may have this mistake.
