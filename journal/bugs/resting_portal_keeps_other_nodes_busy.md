# Neither a cancel nor a timeout stopped a portal between two fetches if only other nodes computed for it

State: mended
Class: faults
Found by: a tester (a model), by reading

**How it showed.** It was read in the code, and was not shown on a cluster: in one try the first fetch waited for the slow shard, or the shard was never begun.

**Cause.** Only the session's node knows that a portal rests, and it [counted only its own processors' time](resting_portal_computes_past_timeout_and_cancel.md).

**Fix.** A portal at rest has others compute only by gathering its next wave. To wait for that now counts as computing (`Account::await_others`).

**Test.** `a_timeout_ends_a_statement_at_rest_for_which_others_compute` in `scheduler/tests/it.rs`.

**Cost.** So does a wave's wait for a permit or for a silent node, as it would in a fetch.
