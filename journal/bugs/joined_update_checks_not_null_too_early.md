# An UPDATE with a subquery reports a NULL where PostgreSQL reports a later column's overflow

State: open
Class: wrong

**How it showed.** `whatif-bench fuzz --wide --with-changes --seed 8000979`. A scenario sets a `NOT NULL` column to NULL through a subquery, and overflows a later column of the same row.
It fails with `23502`, and in PostgreSQL with `22003`.

**Cause.** From reading, the fix of `rerun_checks_not_null_before_other_values` covers only edits of one row. A statement that is run as a plan (`language/src/bind/joined_change.rs`) checks each value as it computes it.

**Fix.** None yet, and none tried. That plan would have to compute all values first, and check them in further columns.

**Test.** `bugs/open/wrong/joined_update_checks_not_null_too_early.py`.

**Cost.** None.
