# Outside `public`, a function may take a built-in's name

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Its bare calls then go to the built-in, though it fits better: 'ab' for 'a-b'.

**Cause.** `function::create` (crates/session/src/function.rs) asks `is_built_in` of the name with its schema, and a bare call of that name never looks for a
user's function.

**Fix.** None yet.

**Test.** `bugs/open/wrong/function_with_a_built_ins_name_is_never_called.py`, which is expected to fail.
