# An UPDATE with a subquery reported a NULL where PostgreSQL reports a later column's overflow

State: mended
Class: wrong
Found by: the fuzzer

**How it showed.** `whatif-bench fuzz --wide --with-changes --seed 8000979`. A scenario sets a `NOT NULL` column to NULL through a subquery, and overflows a later column of the same row.
It failed with `23502`, and in PostgreSQL with `22003`. So did `INSERT … SELECT`.

**Cause.** The fix of `rerun_checks_not_null_before_other_values` covered only edits of one row. A statement that is run as a plan checked each value as it computed it.

**Fix.** That plan computes all values first, and checks them in further columns (`language/src/bind/joined_change.rs`).

**Test.** `crates/whatif/tests/golden/values_before_constraints.slt`.

**Cost.** None.
