# A voter whose node stops in the midst of a recovery resumes among the old members, with the new epoch

State: mended
Class: faults
Found by: a second reader

**How it showed.** A second reader killed the node at that moment, and started it again with the three lost ones. The four sound voters
stopped for good.

**Cause.** The recovery marked the whole log as committed and saved the new epoch, and only then started etcd as the only member. After a
crash in between, the log was an ordinary member's, with entries committed that no quorum had, and an epoch that refuted all the others.

**Fix.** Before the log is touched, the folder notes that only a recovery may start it. The epoch is saved, and told to others, only once the
new leader has it in its history. A recovery does not begin on a disk that is too full to start etcd, nor after another that has come between.

**Test.** `a_log_that_a_recovery_has_begun_to_rewrite_does_not_resume`, and `bugs/mended/clusters/interrupted_recovery_resumes_as_an_old_member.py`.

**Cost.** After such a crash the command must be run again, unless the other voters are a quorum.
