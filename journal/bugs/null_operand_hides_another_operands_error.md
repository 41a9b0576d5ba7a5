# A capture misses the error of an operand in a row where another operand is NULL

State: open
Class: wrong

**How it showed.** `count(f * x * (10 / z))` gives a number though a row has `z = 0`, if `x` is NULL in that row and a class may change `f`. So does `count(10 / f + x + 10 / g)` under a scenario that makes `f` NULL and `g` zero.
PostgreSQL gives `22012`. Of 2,387 random scenarios aimed at `null_case_hides_another_operands_error`, 10 differed, and 171 in 0.2.2. Those that were looked at were all counts that lacked this error.

**Cause.** A sum or product is taken apart into pieces, and a row counts if none is NULL. That test is an `AND` over the fixed pieces and an `OR` over the others (`sum_of` and `total` in `provenance/src/split/distribute.rs`), and each stops at the first NULL.

**Fix.** None has been tried beyond putting the pieces of the `OR` that can fail first, which is enough for one of them. Both tests would have to compute every piece that can fail, as `greatest` over their `IS NULL`s would.
That must not add errors for the rows that take another branch of a `CASE`.

**Test.** `bugs/open/wrong/null_operand_hides_another_operands_error.py`.

**Cost.** None.
