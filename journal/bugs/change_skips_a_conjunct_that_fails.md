# A real `UPDATE` or `DELETE` missed an error that PostgreSQL raises

State: mended
Class: wrong
Found by: the work on version 0.3

**How it showed.** A later conjunct ruled out every file, so the earlier one never divided by zero. And a `real`
compared with a `double precision` was tested later than PostgreSQL tests it. Both were found and mended in version 0.3,
which was never released.

**Cause.** Files were skipped by any conjunct, and a widening that PostgreSQL does not make was counted in a conjunct's
cost.

**Fix.** Conjuncts from the first that can fail on are tested in turn (`load/src/rewrite.rs`), and that widening is
free.

**Test.** `golden/values_before_constraints.slt` and `golden/cost_of_conjuncts.slt`.

**Cost.** Conjuncts that are dearer than one that can fail skip no files.
