# A portal whose query reads its table only through a function shows rows that were written after its Bind

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Session::moment` in session/src/session.rs freezes nothing if `statement.relations()` is empty, and asks before functions are written out.

**Fix.** None yet.

**Test.** `bugs/open/wrong/portal_over_a_function_sees_later_writes.py`, which is expected to fail.
