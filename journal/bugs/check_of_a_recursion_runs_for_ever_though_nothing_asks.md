# A query for one root of a graph that has a cycle elsewhere no longer ends, even where PostgreSQL never starts the recursion

State: open
Class: refused
Found by: a tester of the fixes of orders and side checks (a model)

**How it showed.** New in 32076cd8. It gets 53400, or its timeout. The program before it and PostgreSQL answer at once. Control: the same graph without the
cycle.

**Cause.** by reading, the first try runs the check of `whole_recursion` (algebra/src/side_checks/search.rs) without its gate, and that check has no end.

**Fix.** None yet.

**Test.** `bugs/long/refused/check_of_a_recursion_runs_for_ever_though_nothing_asks.py`, which is expected to fail.
