# A MERGE stores 1 for floor(sum) of ten floats of 0.1

State: open
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** PostgreSQL gives 0 in every order of the rows, as do our own SELECT and 0.6. A scenario with that sum answers 0 for a capture asked alone,
and 1 for the same capture asked beside another. Control: a MERGE of one clause.

**Cause.** `exact_sum` (crates/language/src/build/repeatable.rs, 0c317fb7) adds the floats' shortest decimals, which gives a sum that no order of additions
does.

**Fix.** None yet.

**Test.** `bugs/open/wrong/repeated_sum_of_floats_is_one_that_postgresql_cannot_give.py`, which is expected to fail.
