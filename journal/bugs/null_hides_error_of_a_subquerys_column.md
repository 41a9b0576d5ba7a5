# A capture missed the error of a subquery's column in a row where another operand is NULL

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `count(f * x * q)` over `(SELECT *, 10 / z AS q FROM t)` gave a number, though one row has `z = 0` and `x` NULL. PostgreSQL gives `22012`. So it was with a view or a `WITH` query.

**Cause.** [The fix for operands that are written out](null_operand_hides_another_operands_error.md) took a bare column for one that cannot fail. Its test for NULL came after another's, and the column was computed only there.

**Fix.** A piece can also fail if it reads a column whose value can (`sum_of` in `provenance/src/split/distribute.rs`). Captures of earlier versions [keep the mistake](older_capture_skips_an_overflow.md) until they are refreshed.

**Test.** The end of `crates/whatif/tests/golden/errors_beside_a_null_operand.slt`.

**Cost.** Such a column is computed for more rows at capture, and perhaps twice. That was not measured.
