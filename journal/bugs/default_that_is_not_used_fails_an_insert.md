# An `INSERT` failed on a default that it did not use

State: mended
Class: refused
Found by: a tester (a model) of the fixes to writes

**How it showed.** The default divided by zero in the writer's time zone, and the row gave every value. It was never released.

**Cause.** All defaults were computed before the rows.

**Fix.** A default's error is raised only for a row that takes it. `COPY` still computes them all first.

**Test.** `definitions::a_default_is_computed_for_the_rows_that_take_it` in `session`.

**Cost.** None.
