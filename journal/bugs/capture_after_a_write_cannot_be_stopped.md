# A capture that followed a write in its message could not be stopped

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `INSERT …; CREATE CAPTURE …` ignored its timeout, a cancel and `pg_terminate_backend`.

**Cause.** The earlier write was committed on the capture's account, which stayed marked as committing.

**Fix.** The mark is taken off before the statement runs. A stop that came during that commit is kept, and takes effect then.

**Test.** `governing::a_timeout_stops_a_capture_that_follows_a_write_in_its_message`, and
`a_stop_during_a_commit_takes_effect_if_the_statement_goes_on` in `scheduler`.

**Cost.** None.
