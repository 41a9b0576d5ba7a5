# A capture missed the error of a `UNION ALL`'s column in a row where another operand is NULL

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `count(f * x * q)` gave a number where `q` is `10 / z` in one input of a `UNION ALL`, and a row has `z = 0` and `x` NULL. PostgreSQL gives `22012`, and so does the plain query. So it was where `q` is an aggregate.

**Cause.** A count reads an operand only to see whether it is NULL or fails. [The fix for a subquery's column](null_hides_error_of_a_subquerys_column.md) listed the columns that can fail, and knew only `Extend`. Any other column that is never NULL went unread, and was pruned with its error.

**Fix.** `algebra/src/fallible.rs` lists the columns that are *safe*, with a match on every operator. All others can fail. Captures that were stored with the mistake are marked by the migration to format 2.

**Test.** The end of `crates/whatif/tests/golden/errors_beside_a_null_operand.slt`.

**Cost.** Such a column is computed at capture.
