# A change reported a NULL in a `NOT NULL` column where PostgreSQL reports another value's overflow

State: mended
Class: wrong
Found by: the work on version 0.3

**How it showed.** `UPDATE … SET label = NULL, weight = weight * 10000` gave `23502` in a rerun and for real, and
`22003` in PostgreSQL. It was found and mended in version 0.3, which was never released.

**Cause.** Each value was checked as it was computed.

**Fix.** All of a row's values are computed before any is checked (`edits/src/apply.rs`).

**Test.** `golden/values_before_constraints.slt`.

**Cost.** None.
