# `to_jsonb(customer)` in a function with the parameter `customer` gives the argument, and not the row of `customers customer`

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `to_jsonb(customer)` over `customers customer` gave the argument of the parameter `customer`, and not the row.

**Cause.** `Definition::scope` (crates/language/src/bind/inline.rs) makes parameters outer columns, and any column goes before a whole row.

**Fix.** A name is a column, else a relation's row, else a parameter. See [parameters](../parameters-are-not-columns.md).

**Test.** `a_name_is_a_column_then_a_row_and_then_a_parameter` in `whatif/tests/it/function_bodies.rs`.

**Cost.** A body such as `SELECT … FROM customer WHERE id = customer`, which PostgreSQL refuses, used to get the parameter. It now gets `0A000`, with a hint.
