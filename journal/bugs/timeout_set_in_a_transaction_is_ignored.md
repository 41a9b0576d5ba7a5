# `unreachable_timeout` was ignored if it was set in the course of a transaction

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** After `BEGIN; SELECT 1; SET unreachable_timeout = '60s'`, with two of three nodes paused, an `INSERT` got
`WI002` after the node's default of 3 s.

**Cause.** A block's transaction, its snapshot and its write each kept the timeout of the moment when they were made.

**Fix.** They share one `Timeout`, which the session sets for each statement.

**Test.** `writes::a_transaction_follows_a_timeout_that_is_set_in_its_course`.

**Cost.** None.
