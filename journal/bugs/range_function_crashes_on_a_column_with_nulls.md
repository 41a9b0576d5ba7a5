# lower, upper, isempty, @>, && and a cast to text get XX000 on a range column that has NULLs and few different values, such as a contract's term

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** "the statement's work has crashed", with a panic at exact/src/nested/code.rs:114, in queries, writes and captures. Control: the same table
without NULLs.

**Cause.** tabulated in exact/src/evaluate.rs computes a function once for each different text of a batch. The empty text that lies under a NULL is among them,
and is no range's code. It expects that to give an error, which it passes over, but Span::of panics.

**Fix.** `tabulated` takes its values from the rows that are not NULL, for numbers and dates as for texts. The tests had only twenty rows, too few for a table
to be made.

**Test.** `nested::calls_never_see_what_lies_under_a_null` in `exact`, for every function of JSON, arrays, ranges and `character`.

**Cost.** One more pass over a vector of few different numbers, where no kernel computes the function.
