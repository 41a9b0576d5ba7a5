# A cached level of a compounded sum took all memory

State: mended
Class: crash
Found by: a tester (a model) of the evaluator

**How it showed.** A rounded sum of quotients was multiplied by 24 factors. The scenario was answered at once, and the idle node then grew past three times its memory.

**Cause.** The radius of a product had that of its first operand twice, so it doubled with each factor. Nothing in copying an expression could be stopped.

**Fix.** A product with an exact factor has the radius once. A value or a radius of over 4,000 nodes makes no bracketed level. `Expr::clone` reaches a checkpoint every
1,024 calls, so any other doubling ends as an error, also in a chore. Small copies reach none, since they are made under locks.

**Test.** `copying::steps_over_a_sum_of_quotients`, and `stopping::only_a_large_copy_is_stopped` in `exact`.

**Cost.** A counter in each copy of an expression.
