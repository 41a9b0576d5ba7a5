# DuckDB read the key of a view of `COMPARE` as a float

State: mended
Class: wrong
Found by: a tester (a model) of the mended questions, refreshes and types

**How it showed.** A `numeric(20,0)` key was listed as a plain `numeric` once `COMPARE` or `SWEEP` stood in `FROM`. It was in no release.

**Cause.** Only a `SELECT` handed on the declared types of its columns.

**Fix.** Every question does, where they are the same at all points.

**Test.** `questions::an_exploration_in_from_hands_on_declared_types`.

**Cost.** None.
