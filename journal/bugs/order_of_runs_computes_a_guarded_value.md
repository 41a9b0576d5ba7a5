# array_agg beside a series gets 22P02 for a subquery's cast that a CASE guards

State: open
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 and PostgreSQL answer.

**Cause.** by reading, order_of_runs (build/inherit/expose.rs) makes every column that is read above a sort key, so it is computed for all rows.

**Fix.** None yet.

**Test.** `bugs/open/refused/order_of_runs_computes_a_guarded_value.py`, which is expected to fail.
