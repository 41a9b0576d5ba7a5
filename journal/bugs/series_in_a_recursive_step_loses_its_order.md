# The rows that a recursion's step makes of a list or a series come sorted by value

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Known from journal/recursion.md. A walk through a JSON document whose children are 9 and 5 gives {1,5,9}, and LIMIT 2 takes 5. Control: a
step that gives one row.

**Cause.** give_order in algebra/src/recursion/order.rs hands on the seed's order and the round, and no place within the step.

**Fix.** A step that adds an order of its own [numbers its round](../runs-of-rows.md#recursions).

**Test.** `dialect/runs.sql`, and `whatif-bench fuzz --orders`.

**Cost.** Where its order shows, such a recursion sorts each round, runs on one node, and is run whole under a scenario.
