# After a recovery that did not finish, the next went on from the same log, though a better one answered

State: mended
Class: lost
Found by: a second reader

**How it showed.** Of five voters only one that lagged was started, and its node died in the midst of `whatif cluster recover`. A voter
with an acknowledged row was then started too, and the command was run again. It chose the laggard, said that changes were lacking, and the row was gone.

**Cause.** Logs are ordered by their last term first, and etcd had elected itself in a new term on the laggard's.

**Fix.** The folder notes where the log ended before a recovery touches it, and until one finishes that is what is compared (`etcd/recover.rs`).

**Test.** `a_log_is_no_better_for_a_recovery_that_did_not_finish`, there.

**Cost.** An optional field in `voter/memory`.
