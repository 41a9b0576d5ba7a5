# `WHY NOT` relaxes a condition that `EXCEPT` lists, if that has a subquery: it drops the subquery's own WHERE

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** `EXISTS (SELECT 1 FROM consents k WHERE k.id = c.id)` is listed under `EXCEPT`. An explanation dropped its `WHERE`, which lets in every customer.

**Cause.** `Switches::switch` in `language/src/bind/relax.rs` withholds the switch of the pinned conjunct only. Those inside it already have theirs.

**Fix.** None yet. Give no switch to anything within a pinned condition.

**Test.** `bugs/open/wrong/why_not_relaxes_inside_a_pinned_condition.py`.

**Cost.** None.
