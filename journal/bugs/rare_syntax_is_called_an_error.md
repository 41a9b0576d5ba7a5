# Some valid SQL is called a syntax error

State: open
Class: refused

**How it showed.** `BETWEEN ASYMMETRIC`, `ORDER BY … USING`, `GROUP BY DISTINCT`, nested `GROUPING SETS`, an alias after `USING (…)` and `substring(… FOR … FROM …)` get `42601`, and not `0A000`.

**Cause.** `sqlparser` does not read them.

**Fix.** None has been tried. Each would be a case of `respell` in `parse/tokens.rs`.

**Test.** `bugs/open/refused/rare_syntax_is_called_an_error.py`.

**Cost.** None.
