# Any function of a range column gets XX000, once the column has a NULL and its values repeat

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** So do UPDATE and DELETE by one. `valid @> date`, `&&`, `lower`, `upper`, `isempty` and a cast to text all panic at
exact/src/nested/code.rs:114.

**Cause.** `tabulated` in exact/src/evaluate.rs computes a function once for each distinct text of a vector. That includes the empty text which lies under a
NULL, and is no range's code.

**Fix.** None yet.

**Test.** `bugs/open/crash/function_of_a_range_column_with_nulls_panics.py`, which is expected to fail.
