# A backup that falls inside a `PURGE` restores a capture that keeps the erased customer for good, and has lost its pinned tables

State: open
Class: security
Found by: a tester (a model) of durability

**How it showed.** In the restored cluster the purge has taken effect, and nothing is pending. But a capture stays `unpurged`, counts the customer, and gives `WI001` for undeclared scenarios.

**Cause.** Only a purge's running writes know what is left of it (`session/src/purge/unattended.rs`), and no backup has those.

**Fix.** None yet. A restore should finish the purge for each capture that it left `unpurged`.

**Way round.** After a restore, refresh the captures that are `unpurged`.

**Test.** `bugs/open/security/restored_purge_is_never_finished.py`.

**Cost.** None.
