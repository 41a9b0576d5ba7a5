# `WHERE valid @> DATE '…'` panics, with XX000, if a column of ranges has a NULL and few different values

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** So do `lower`, `upper`, `isempty`, `&&`, `*` and a cast to text, in plain queries, in CREATE CAPTURE and in scenarios. The log has "index out
of bounds" at crates/exact/src/nested/code.rs:114.

**Cause.** `tabulated` (crates/exact/src/evaluate.rs) applies a function once to each different text of a vector, and counts the empty text under a NULL among
them. It allows for an error there, but the empty text is no range's code, and `Span::of` (range/mod.rs) indexes past its end.

**Fix.** `tabulated` takes its values from the rows that are not NULL, for numbers and dates as for texts. The tests had only twenty rows, too few for a table
to be made.

**Test.** `nested::calls_never_see_what_lies_under_a_null` in `exact`, for every function of JSON, arrays, ranges and `character`.

**Cost.** One more pass over a vector of few different numbers, where no kernel computes the function.
