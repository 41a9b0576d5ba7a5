# A backup of 520 users who are each in 14 groups can never be restored

State: mended
Class: lost
Found by: a tester (a model) of the operator's tools

**How it showed.** Every `RESTORE` got 53400, and left the new cluster unfinished.

**Cause.** Accounts were cut into lots by their count, and a proposal is limited by its bytes too.

**Fix.** `Cluster::lots` cuts changes by both bytes and operations, beside the code that has the limits. A restore uses it for names, for values, and for clearing an unfinished one.

**Test.** `backups::accounts_that_are_few_but_large_are_restored`.

**Cost.** None. The backups were sound, and restore now.
