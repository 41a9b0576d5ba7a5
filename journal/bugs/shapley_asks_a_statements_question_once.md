# `COMPARE SHAPLEY` asked a statement's question only once

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** A statement raised the fees to what a `SEEK` said would break even. Its share was computed as if the earlier statements were in every subset.

**Cause.** Only the `SELECT`'s questions were repeated. Those of statements ran once, under all earlier ones.

**Fix.** An exploration asks every question where it is read. A statement's is kept by the statements before it, unless an input reaches it.

**Test.** `questions::shapley_asks_a_statements_question_in_each_subset`.

**Cost.** The question of the nth statement runs up to 2ⁿ⁻¹ times. One that `what_if()`'s string has too, word for word, is refused as standing under two scenarios.
