# When a relaxed join's conjuncts moved to WHERE, a bare name came to mean another column

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The relaxed query lacked the row, or was ambiguous.

**Cause.** Only columns of the join's own relations were qualified: not those of an outer query, nor those that `USING`
had merged.

**Fix.** All are written with their relations' names. If a later table hides the outer one by having its alias, the
question gets `0A000` with a hint to rename one.

**Test.** `a_conjunct_that_moves_keeps_its_meaning` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
