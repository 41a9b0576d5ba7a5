# ON CONFLICT after a bare select list is a syntax error

State: mended
Class: refused
Found by: a tester who read the new code

**How it showed.** `INSERT INTO t SELECT 1, 0 ON CONFLICT DO NOTHING` got `42601`.

**Cause.** The parser took `ON` for an alias.

**Fix.** It no longer does, as in PostgreSQL.

**Test.** `bugs/mended/on_conflict_after_a_select_without_from_is_a_syntax_error.py`.

**Cost.** None.
