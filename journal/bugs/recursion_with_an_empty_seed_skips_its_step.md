# A recursion whose seed has no row gives none, though its step has a branch that needs no earlier row

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL always runs the step once. The accounts on a list and all below them, with the key accounts always added in the step. A scenario
that empties the list gives NULL for 50. Control: the list has a row.

**Cause.** Run::recursion in term_executor/src/recursion.rs and RecursionStep::start in table_executor/src/recursion.rs stop at the first round without rows,
also if that is the seed.

**Fix.** None yet.

**Test.** `bugs/open/wrong/recursion_with_an_empty_seed_skips_its_step.py`, which is expected to fail.
