# A capture misses the error of a `UNION ALL`'s column in a row where another operand is NULL

State: open
Class: wrong
Found by: a tester of the fixes

**How it showed.** `count(f * x * q)` gives a number where `q` is `10 / z` in one input of a `UNION ALL`, and a row has `z = 0` and `x` NULL. PostgreSQL gives `22012`, and so does the plain query.

**Cause.** Probably that [the fix for a subquery's column](null_hides_error_of_a_subquerys_column.md) follows a column to its value, but not into the inputs of a union.

**Fix.** That fix mended 71 of a tester's 179 such cases. None was built for the rest, which were found too late.

**Test.** `bugs/open/wrong/null_hides_error_under_a_union.py`.

**Cost.** None.
