# A change whose `WHERE` widens an integer can succeed where PostgreSQL fails

State: open
Class: wrong

**How it showed.** `DELETE … WHERE 10 / z > 1 AND id::bigint > b` raised no division by zero, since the second conjunct
had dropped that row.

**Cause.** Every widening is counted as free, and PostgreSQL counts one that is written out or that a function needs.

**Fix.** Other casts are now counted rightly. For these the bound expression does not tell a written cast from an
implied one, so the binder would have to note the cost.

**Test.** `bugs/open/wrong/widened_conjunct_is_tested_too_early.py`.

**Cost.** None.
