# A `SELECT` with neither columns nor `FROM` is a syntax error

State: open
Class: refused
Found by: not recorded

**How it showed.** `SELECT EXISTS (SELECT)` gets `42601`, as it did in 0.2.2, and PostgreSQL answers it. So it is with `(SELECT)` in `FROM`, and with `SELECT WHERE true`. `SELECT FROM t` is answered.

**Cause.** The parser takes an empty select list only before `FROM`.

**Fix.** None was tried. Write `SELECT 1`.

**Test.** `bugs/open/refused/bare_select_is_a_syntax_error.py`.

**Cost.** None.
