# lower, upper, isempty, @>, && and a cast to text get XX000 on a range column that has NULLs and few different values, such as a contract's term

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** "the statement's work has crashed", with a panic at exact/src/nested/code.rs:114, in queries, writes and captures. Control: the same table
without NULLs.

**Cause.** tabulated in exact/src/evaluate.rs computes a function once for each different text of a batch. The empty text that lies under a NULL is among them,
and is no range's code. It expects that to give an error, which it passes over, but Span::of panics.

**Fix.** None yet.

**Test.** `bugs/open/crash/range_function_crashes_on_a_column_with_nulls.py`, which is expected to fail.
