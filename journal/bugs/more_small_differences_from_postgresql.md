# A `SELECT` with neither columns nor `FROM` was refused in some places

State: mended
Class: refused
Found by: a developer, and a tester of the fixes

**How it showed.** After `WITH …`, `AS` or `INSERT INTO t` it got `42601`.

**Cause.** It is found by its tokens, and there the word may be an alias.

**Fix.** The word can be an alias only after another `SELECT` in the same parentheses.
A resting portal that cannot be cancelled was on this page too. Nothing has shown it, so it is among [the leads](../leads.md).

**Test.** `golden/select_without_columns_or_tables.slt`.

**Cost.** None.
