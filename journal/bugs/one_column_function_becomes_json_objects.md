# `jsonb_agg(i)` over a function that RETURNS TABLE of one column gives [{"id": 1}, …] for [1, …]

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Binder::inlined_in_from` (crates/language/src/bind/inline.rs) does not mark its item as a scalar's, as built-in functions do.

**Fix.** None yet.

**Test.** `bugs/open/wrong/one_column_function_becomes_json_objects.py`, which is expected to fail.
