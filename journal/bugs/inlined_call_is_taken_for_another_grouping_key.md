# Under ROLLUP, a call whose body equals another key is merged with that key, and the subtotals show a value in the place of NULL

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Under `GROUP BY id, ROLLUP (same(id))`, the subtotals showed `same(id)` with a value in the place of NULL. So did two functions with one body, and two parameters with one argument.

**Cause.** `Binder::inlined` (crates/language/src/bind/inline.rs) puts the body in the call's place before grouping keys are matched, so a call is taken for its
body.

**Fix.** Among grouping sets, a body carries marks for the identity of its call until the keys are matched. See [parameters](../parameters-are-not-columns.md).

**Test.** `a_call_is_another_grouping_key_than_its_body` in `whatif/tests/it/function_bodies.rs`.

**Cost.** None.
