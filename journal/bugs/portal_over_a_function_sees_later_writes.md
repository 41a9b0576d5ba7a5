# A portal whose query reads its table only through a function shows rows that were written after its Bind

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Session::moment` in session/src/session.rs freezes nothing if `statement.relations()` is empty, and asks before functions are written out.

**Fix.** Before a statement is resolved, any call and any scenario counts as a read.

**Test.** `uses.rs` (`a_portal_keeps_the_rows_that_its_function_had_at_its_bind`).

**Cost.** A portal that is bound ahead of its execution takes a snapshot also for a function that reads nothing.
