# A purge that was taken over refreshed a capture whose owner had lost the right to its table

State: mended
Class: security

Found by: the author of the grants

**How it showed.** An analyst captured a table and then lost `SELECT` on it. The node of a `PURGE` died after its commit. The node that took over refreshed her capture, which so showed her today's rows.

**Cause.** That node's session knew no accounts, so it took every owner for dropped.

**Fix.** The server gives it the accounts (`Engine::take_over_purges`). Such a capture stays `unpurged`, as it does when the client waits.

**Test.** `rights::a_purge_that_is_taken_over_feeds_nobody_who_has_lost_the_right`.

**Cost.** None.
