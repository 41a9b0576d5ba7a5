# A reader of a filtered view sees the rows that it hides, by a scenario on the table that the filter's function reads

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** With the filter written as a subquery she gets 42501. With the same words in a function she gets the board's pay.

**Cause.** `Check::lent_by` (crates/session/src/access/needs.rs) passes over a view's functions, so what they read never makes it `varied`.

**Fix.** None yet.

**Test.** `bugs/open/security/scenario_on_a_functions_table_opens_a_view.py`, which is expected to fail.
