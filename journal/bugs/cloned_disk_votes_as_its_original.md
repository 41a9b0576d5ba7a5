# A node that was cloned from another's disk votes as that one

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Both resumed as one member, the original's etcd exited, and writes were refused for good.

**Cause.** A resumption went by the number in the log alone.

**Fix.** A vote is tied to its address, both for resuming and for keeping a log.

**Test.** `a_copy_of_a_log_at_another_address_does_not_resume`.

**Cost.** None.
