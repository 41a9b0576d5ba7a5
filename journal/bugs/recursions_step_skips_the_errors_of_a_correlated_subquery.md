# A recursion gives rows where PostgreSQL divides by zero in a materialised WITH query of its step's correlated subquery

State: open
Class: wrong
Found by: a tester of the fixes of orders and side checks (a model)

**How it showed.** The same subquery over a table fails here too. Not new, but 32076cd8 claims the whole parts of a step. Control: the same condition over a
table.

**Cause.** by reading, `can_take_all_rounds_at_once` (language/src/build/set.rs) gives a step no checks if an aggregate reads the last round, as an unnested
subquery's does.

**Fix.** None yet.

**Test.** `bugs/open/wrong/recursions_step_skips_the_errors_of_a_correlated_subquery.py`, which is expected to fail.
