# Two FETCH FIRST ROW ONLY were one operator to relaxed_sql, which dropped both

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** On a set operation and on its first branch.

**Cause.** A `FETCH` without a count was known by the position of its query's first `SELECT`.

**Fix.** The 1 is written in as the text is read, and has a position of its own.

**Test.** `limits_are_told_apart_and_literals_stay_untyped` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** A capture of 0.2 with two such limits answers `WHY NOT` by reruns until it is refreshed.
