# `trace()` does not find the calls of a customer who has no row, if the key is a numeric, is under `ROLLUP`, or the value comes first

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Customer 7 has two calls and no row in `customers`. `trace()` said that none came to the join, for a key of `numeric(10,0)`, under `ROLLUP`, and for `7 = customer_id`.

**Cause.** `carry_keys` in `whynot/src/trace/mod.rs` rests on `provenance::across`. That is an optimisation, and knows only a bare column that equals a literal of its own type.

**Fix.** None yet. Carry every equality that the manual names, and hold the counts to PostgreSQL's.

**Test.** `bugs/open/wrong/trace_carries_only_some_keys_across_a_join.py`.

**Cost.** None.
