# After a recovery, a voter that had lost `voter/memory` gave up its sound log

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** All five voters were back after a power cut, and nothing was served until an operator recovered again.

**Cause.** Without that record a log was taken to be of epoch 0.

**Fix.** If the saved membership has the log's id, the log is of that membership's epoch.

**Test.** `a_log_whose_record_is_lost…` in `cluster/src/etcd/voter.rs`.

**Cost.** None.
