# A rerun missed an error beside a constant that its scenario had assigned

State: mended
Class: wrong
Found by: a comparison of older captures with PostgreSQL

**How it showed.** Under `UPDATE t SET g = NULL`, a rerun of `SELECT 10 / z * g FROM t` gave NULLs though a row has `z = 0`. PostgreSQL gives `22012`, and so did a declared scenario.

**Cause.** Without a `WHERE` the new column is a constant of the plan. The optimiser folded the product, and the division with it.

**Fix.** Where the query or a later statement may fail, the constant is written as a `CASE` that cannot be folded (`edits/src/apply.rs`).

**Test.** `crates/whatif/tests/golden/errors_beside_a_null_operand.slt`.

**Cost.** Such a rerun reads the column that it overwrites, and tests conditions on it row by row.
