# `INSERT … VALUES … LIMIT` was a syntax error

State: mended
Class: refused
Found by: not recorded

**How it showed.** So were `ORDER BY`, `OFFSET`, `FETCH` and the set operators after the list, an alias for the table, and `OVERRIDING`.

**Cause.** The list was read as rows, after which the statement had to end.

**Fix.** A list that such a clause follows is read as a query. The alias and `OVERRIDING` get `0A000`.

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.
