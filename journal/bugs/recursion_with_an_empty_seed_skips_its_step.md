# A recursion whose seed has no row gives none, though its step has a branch that needs no earlier row

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL always runs the step once. The accounts on a list and all below them, with the key accounts always added in the step. A scenario
that empties the list gives NULL for 50. Control: the list has a row.

**Cause.** Run::recursion in term_executor/src/recursion.rs and RecursionStep::start in table_executor/src/recursion.rs stop at the first round without rows,
also if that is the seed.

**Fix.** Both executors run the step once, unless it can make no row of an empty round (`Recursion::needs_a_seed`, an exhaustive match). An earlier version's capture of such a recursion is in doubt.

**Test.** The last section of `dialect/whole_parts.sql`, and `unseeded` in `whatif-bench fuzz --orders`.

**Cost.** None.
