# A purge that a backup fell into is never finished, if the restoring node dies during its commit

State: open
Class: security
Found by: a tester (a model) of the mends of the cluster

**How it showed.** The restore took effect, and its node was killed before it replied. Nothing was pending, and the capture kept the erased customer, though it was listed as `unpurged`. By reading, `40003` does the same.

**Cause.** [The purge is announced](restored_purge_is_never_finished.md) only once the restore has returned.

**Fix.** None was tried. It could be announced before the commit, as any purge is, if whoever takes it over first waits for the restore to be settled.

**Way round.** After a restore without a reply, purge the tables of the captures that `whatif.captures` has as `unpurged`.

**Test.** `bugs/open/security/restored_purge_is_lost_with_the_restoring_node.py`.

**Cost.** None.
