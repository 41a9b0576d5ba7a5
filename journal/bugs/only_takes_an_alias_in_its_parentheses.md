# `ONLY (t AS x)` was accepted, and a table named `only` took no list of columns

State: mended
Class: refused
Found by: not recorded

**How it showed.** `FROM ONLY (t AS x)` ran, which PostgreSQL refuses. `INSERT INTO s.only (id) …` got `42601`.

**Cause.** Writing out a view put its alias inside the parentheses, so the parser had to take that. And any `only` before a parenthesis was taken for the keyword.

**Fix.** The name takes up the places of its parentheses, so what replaces it replaces them too. After a schema, `only` is a name.

**Test.** `golden/rare_parentheses.slt`.

**Cost.** An error about such a table points at the parenthesis before it.
