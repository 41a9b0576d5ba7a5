# Under ROLLUP, an expression over a key that is a constant date differs in the totals

State: open
Class: wrong

**How it showed.** `SELECT DATE '2026-01-01' + 1 IS NULL … GROUP BY ROLLUP (DATE '2026-01-01' + 1)` is true in the total, and false in PostgreSQL. With `current_date` alone as the key it is the reverse.

**Cause.** PostgreSQL sets a key to NULL inside an expression unless it has made a constant of it, which it does for immutable functions only. We do not record which those are, and `now()` is bound as a literal.

**Fix.** None yet. Taking all that reads no column for a constant was tried, and broke `to_char(now(), …)`.

**Test.** `bugs/open/wrong/constant_date_in_a_rollup.py`.

**Cost.** None.
