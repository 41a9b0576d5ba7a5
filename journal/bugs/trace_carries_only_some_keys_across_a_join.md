# `trace()` carried only some keys across a join

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** The calls of a customer who has no row were not found if the key was a `numeric`, was under `ROLLUP`, or came after its value.

**Cause.** It relied on the evaluator's `across`, which is an optimisation and knows few forms.

**Fix.** `listed_key` finds the key on either side, behind a cast and behind a grouping set's mask. Keys of two different types are carried only if both are integers.

**Test.** `golden/trace_finds_lost_rows.slt`.

**Cost.** None.
