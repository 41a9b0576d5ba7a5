# trace() fails on rows that WHERE keeps away from a series or jsonb_array_elements

State: open
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 traces it.

**Cause.** by reading, Decorrelator::correlated join (build/decorrelate/mod.rs) no longer keeps a series on top of its rows if `marks_outer_rows`, so it goes
through a domain.

**Fix.** None yet.

**Test.** `bugs/open/refused/trace_fails_on_a_guarded_list.py`, which is expected to fail.
