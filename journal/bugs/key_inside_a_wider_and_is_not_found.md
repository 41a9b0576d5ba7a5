# Under several grouping sets, a key that is an `AND` is not found inside a wider one

State: open
Class: refused

**How it showed.** `SELECT k > 1 AND (b AND e) … GROUP BY ROLLUP (b AND e, k)` gets `42803`, where PostgreSQL answers.
So did 6 of 2,500 random groupings. It is what remains of `key_that_is_an_and_is_not_found`.

**Cause.** Operands are put together into a key only where there is one grouping set. With several, PostgreSQL reads
columns that are no keys, from any row.

**Fix.** None has been tried. The refusal should at least be `0A000`.

**Test.** `bugs/open/refused/key_inside_a_wider_and_is_not_found.py`.

**Cost.** None.
