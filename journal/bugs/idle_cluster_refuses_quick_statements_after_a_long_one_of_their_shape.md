# An idle cluster refuses most of a dashboard's 30 quick queries with 53000, "retry after 40000 ms", long after one slow query with the same words has ended

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** All 30 together take a tenth of a second, as the control with another alias shows. The slow query differed only in a number.

**Cause.** a shape leaves out all values (cluster/src/gate/ticket.rs), and `Prices::of` (prices.rs) believes one measurement for ever. `Ledger::objection`
(ledger.rs) refuses by that price alone, though nothing in the line has waited a moment, and nobody has asked for anything lately.

**Fix.** None yet.

**Test.** `bugs/long/refused/idle_cluster_refuses_quick_statements_after_a_long_one_of_their_shape.py`, which is expected to fail.
