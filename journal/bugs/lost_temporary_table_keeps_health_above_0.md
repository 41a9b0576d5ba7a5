# An idle session that had lost its temporary tables kept health above 0

State: mended
Class: faults
Found by: a test that failed

**How it showed.** `bugs/mended/clusters/temporary_tables_lost_after_pause.py` failed at 29917c9: after a node was paused for 12
s, the cluster never became whole. It came with the fix of `health_overlooks_temporary_tables`.

**Cause.** The cluster gives up the writes of a node that is out of touch, and collects their files. The session ends
only at its next statement, and until then its node counted those files as missing.

**Fix.** Only the files of writes that are still open count.

**Test.** That script.

**Cost.** None.
