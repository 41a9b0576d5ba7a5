# `jsonb_agg(i)` over a function that RETURNS TABLE of one column gives [{"id": 1}, …] for [1, …]

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `jsonb_agg(i)` over a function that `RETURNS TABLE (id integer)` gave `[{"id": 1}, …]` for `[1, …]`.

**Cause.** `Binder::inlined_in_from` (crates/language/src/bind/inline.rs) does not mark its item as a scalar's, as built-in functions do.

**Fix.** Every function of one column in `FROM` is a scalar, whose name and whose `*` are that value. `json[b]_to_record[set]` is none, since it returns records.

**Test.** `a_function_of_one_column_is_that_value` in `whatif/tests/it/function_bodies.rs`.

**Cost.** None.
