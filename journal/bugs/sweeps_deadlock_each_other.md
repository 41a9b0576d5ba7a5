# A few sweeps at once waited a minute for each other, and some failed

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Of twelve sweeps on one node, several got `53000` after 60 s.

**Cause.** Each point took a permit for its stream. Later points held them all, while each sweep waited for its first.

**Fix.** All the streams of a statement share one permit (`Queue::statement_permit`), and the wait for it needs no limit.

**Test.** `jobs_that_wait_for_each_other_share_their_statements_permit` in `scheduler`.

**Cost.** None.
