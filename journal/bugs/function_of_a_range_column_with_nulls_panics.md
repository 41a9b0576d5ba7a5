# Any function of a range column gets XX000, once the column has a NULL and its values repeat

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** So do UPDATE and DELETE by one. `valid @> date`, `&&`, `lower`, `upper`, `isempty` and a cast to text all panic at
exact/src/nested/code.rs:114.

**Cause.** `tabulated` in exact/src/evaluate.rs computes a function once for each distinct text of a vector. That includes the empty text which lies under a
NULL, and is no range's code.

**Fix.** `tabulated` takes its values from the rows that are not NULL, for numbers and dates as for texts. The tests had only twenty rows, too few for a table
to be made.

**Test.** `nested::calls_never_see_what_lies_under_a_null` in `exact`, for every function of JSON, arrays, ranges and `character`.

**Cost.** One more pass over a vector of few different numbers, where no kernel computes the function.
