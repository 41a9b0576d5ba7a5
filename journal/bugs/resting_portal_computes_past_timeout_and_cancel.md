# A portal between two fetches computed on past its timeout and a cancel

State: mended
Class: faults
Found by: a tester of the fixes

**How it showed.** After one row of a query whose later rows are rare, a node kept a core busy while the client was idle. Only `pg_terminate_backend` or a quota stopped it.

**Cause.** The fix of [another bug](timeout_runs_while_a_portal_rests.md) lifted the timeout and ignored a cancel at rest, but the stages run on until their buffers are full.

**Fix.** The watchdog stops a portal at rest that computes for another 0.2 s after a cancel, or after the rest has lasted for `statement_timeout` (`Account::stop_if_restless`). An idle one is left alone.

**Test.** `a_timeout_or_a_cancel_ends_a_statement_that_computes_at_rest` in `scheduler/tests/it.rs`.

**Cost.** The next fetch of such a portal gets `57014`. Only the session's own node is watched: see [what is open](more_small_differences_from_postgresql.md).
