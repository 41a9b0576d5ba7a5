# An analyst's `DROP` could hold up every writer

State: mended
Class: security
Found by: not recorded

**How it showed.** Under `SERIALIZABLE`, a `DROP SCENARIO IF EXISTS` with more than eight absent names depends on all names. Beside
other writers it lost three swaps, and then had every node hold all commits back for up to ten seconds. It could be sent again and again.

**Cause.** Only an administrator could claim precedence, but anyone could reserve names (`load/src/turns.rs`).

**Fix.** Only an administrator's commit reserves names.

**Test.** `contention::an_analyst_whose_commit_keeps_losing_reserves_no_names`.

**Cost.** Beside a steady stream of writes, such a `DROP` of an analyst's can fail with `40001`.
