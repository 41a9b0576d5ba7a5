# In a function's body, `$1` reads a subquery's column in the place of the argument: 44 becomes 40

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT $1 * 10 FROM (SELECT $1::integer) q` gave 40 for 4.4, where PostgreSQL gives 44.0. The subquery's column also had the key `$1` in JSON.

**Cause.** `with_named_placeholders` (crates/language/src/function.rs) turns `$1` into the name "$1". A subquery that selects it then has a column of that name,
which hides the parameter.

**Fix.** In a body, `$1` is the parameter before anything else is looked at, and gives no name to a column. See [parameters](../parameters-are-not-columns.md).

**Test.** `a_name_is_a_column_then_a_row_and_then_a_parameter` in `whatif/tests/it/function_bodies.rs`.

**Cost.** A body cannot name a table's column `"$1"` without the table's name before it.
