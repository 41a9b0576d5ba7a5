# A stream of inserts keeps a `REFRESH` of several captures from committing

State: mended
Class: crash
Found by: a tester (a model) of changing data

**How it showed.** It lost 200 swaps in over a minute, and got `40001`.

**Cause.** A capture's commit depends on its tables' names, and took no turn, as a transaction that keeps losing does.

**Fix.** It takes one (`tables/src/turns.rs`). As with transactions, only an administrator's reserves names, so an analyst's refresh can still lose to a steady stream.

**Test.** `a_refresh_that_keeps_losing_to_inserts_takes_its_turn` in `session/tests/it/overlaps.rs`.

**Cost.** Others' commits to those tables wait for one attempt.
