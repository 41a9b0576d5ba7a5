# A retiring node exited under a write that was still reading

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** An `UPDATE` over a slow lake got only `--drain-s`, and its client lost the connection.

**Cause.** The node waited only for writes that had begun to stage files.

**Fix.** It waits for every statement that is to write, backups and exports too (`Cluster::intend_to_write`).

**Test.** `bugs/timed/retirement_cuts_off_a_write_that_is_still_reading.py`.

**Cost.** None.
