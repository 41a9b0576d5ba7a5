# One full disk stops the schedules of its node's captures, and nothing says so

State: open
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** With one disk of six full, some scheduled captures stayed stale, with no `refresh_error`, while health was whole.

**Cause.** `Cluster::answers_for` gives a name's chores to its first holder that is up, whatever its room. The refresh fails there with `53100`, and so does the write that would note the failure.

**Fix.** None yet. Chores should go to a node that can do them. `REFRESH CAPTURE` through another node works.

**Test.** `bugs/open/faults/one_full_disk_stops_schedules_in_silence.py` is expected to fail.

**Cost.** None.
