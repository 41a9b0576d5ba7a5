# `trace()` carried only some keys across a join

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** The calls of a customer who has no row were not found if the key was a `numeric`, was under `ROLLUP`, or came after its value.

**Cause.** It relied on the evaluator's `across`, which is an optimisation and knows few forms.

**Fix.** The key is found on either side, behind a cast and behind a grouping set's mask. [Keys of two types](trace_does_not_carry_a_key_of_another_type.md) came later.

**Test.** `golden/trace_finds_lost_rows.slt`.

**Cost.** None.
