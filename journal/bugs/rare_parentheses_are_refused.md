# A few rare uses of parentheses are syntax errors

State: open
Class: refused

**How it showed.** `GROUP BY ROLLUP ((id + 1) * 2)`, `FROM ONLY (t)` and `INSERT INTO t (VALUES (DEFAULT))` get `42601`.

**Cause.** The general parser takes a key that starts with a parenthesis for a list, and knows neither of the others.

**Fix.** None yet, and none tried. The key can be put in parentheses as a whole, and the others can do without theirs.

**Test.** `bugs/open/refused/rare_parentheses_are_refused.py`.

**Cost.** None.
