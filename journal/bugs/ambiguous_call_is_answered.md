# With ov(date) and ov(float8), ov('20260101') is taken for a float

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL gives 42725.

**Cause.** `Definition::fit` (crates/language/src/bind/inline.rs) prefers float8 and timestamptz for a quoted literal whatever the categories of the candidates
are, and knows only `text` as a string.

**Fix.** [A call means one function](../a-call-means-one-function.md). The binder follows PostgreSQL's algorithm, with its categories and preferred types.

**Test.** `overloads.rs` (`random_overloads_are_chosen_kept_and_dropped_as_in_postgresql`).

**Cost.** A typed call that 0.6 answered by a guess gets `42725`. What 0.6 stored keeps its choice, and a capture with such a call is `stale`.
