# WHY NOT gets 53400 about any missing row of a tree whose root is its own parent, also where one plain filter is to blame

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** "the recursive query has not ended after 100000 rounds", with a hint to bound a query that does end. Each question takes seconds. Control:
the same test, written against the last round.

**Cause.** Switches::droppable in language/src/bind/relax.rs keeps only the conjuncts that read a column of the last round itself. The search relaxes a.id <>
a.parent, and that one set's 53400 fails the whole question.

**Fix.** None yet.

**Test.** `bugs/long/refused/why_not_runs_a_recursion_without_its_end.py`, which is expected to fail.
