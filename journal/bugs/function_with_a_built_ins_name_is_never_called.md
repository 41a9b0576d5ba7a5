# Outside `public`, a function may take a built-in's name

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Its bare calls then go to the built-in, though it fits better: 'ab' for 'a-b'.

**Cause.** `function::create` (crates/session/src/function.rs) asks `is_built_in` of the name with its schema, and a bare call of that name never looks for a
user's function.

**Fix.** The name is refused in every schema. The right answer would need the built-ins among the candidates, with PostgreSQL's signatures, and ours are rules and not signatures: `concat` takes anything, and `round` types its result by its arguments' values.

**Test.** `overloads.rs` (`scenarios_questions_and_captures_keep_the_function_that_was_chosen`).

**Cost.** This is a refusal where PostgreSQL answers. A function of such a name that 0.6 has stored can still be replaced, and called with its schema.
