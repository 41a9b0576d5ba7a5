# A write to a temporary table that was cancelled or timed out had taken effect

State: mended
Class: wrong

Found by: a tester of the clients

**How it showed.** About one in five of the `UPDATE`s of a temporary table that got `57014` had changed it. Sent again, such a statement is applied twice.

**Cause.** Only a commit to the cluster passed the point of no return. One with temporary changes alone made them, and then waited for the catalog to end the writes of
the files that they replaced. A stop could still end it there.

**Fix.** It passes that point too, before it changes anything (`Transaction::commit` in `tables/src/commit.rs`).

**Test.** `bugs/mended/cancelled_temporary_write_takes_effect.py`.

**Cost.** A cancel that comes so late waits for that call to the catalog, and the statement succeeds.
