# The rows that a recursion's step makes of a list or a series come sorted by value

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Known from journal/recursion.md. A walk through a JSON document whose children are 9 and 5 gives {1,5,9}, and LIMIT 2 takes 5. Control: a
step that gives one row.

**Cause.** give_order in algebra/src/recursion/order.rs hands on the seed's order and the round, and no place within the step.

**Fix.** None yet.

**Test.** `bugs/open/wrong/series_in_a_recursive_step_loses_its_order.py`, which is expected to fail.
