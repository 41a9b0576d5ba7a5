# A question's statements computed in a widened column's old type

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** In an axis, `SET price = 1.55` gave 2.00.

**Cause.** The fix of `axis_is_refused_after_a_column_is_dropped` cast only scans.

**Fix.** A change that names or fills such a column gets `42702` again.

**Test.** `golden/axis_after_columns_have_changed.slt`.

**Cost.** None.
