# A function whose body is `SELECT sum(k) FROM t`, for its parameter k, gets 0A000 when it is called with a column

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT total(id) FROM t` got `0A000` for a body `SELECT sum(k) FROM t`, while `total(5)` was answered.

**Cause.** `Definition::scope` (crates/language/src/bind/inline.rs) makes parameters outer columns, so crates/language/src/bind/aggregate.rs takes the sum for
the caller's.

**Fix.** A parameter is no use of a column, so it does not decide whose aggregate it stands in. See [parameters](../parameters-are-not-columns.md).

**Test.** `a_name_is_a_column_then_a_row_and_then_a_parameter` in `whatif/tests/it/function_bodies.rs`.

**Cost.** None.
