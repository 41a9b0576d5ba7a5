# A LIMIT over an endless recursion joined to unnest gets 53400

State: open
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 and PostgreSQL answer.

**Cause.** by reading, order_of_runs (build/inherit/expose.rs) puts a window between the recursion and the sort, which reads all rounds.

**Fix.** None yet.

**Test.** `bugs/open/refused/limit_no_longer_stops_a_recursion_beside_a_list.py`, which is expected to fail.
