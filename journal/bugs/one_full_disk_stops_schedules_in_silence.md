# One full disk stops the schedules of its node's captures, and nothing says so

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** With one disk of six full, some scheduled captures stayed stale, with no `refresh_error`, while health was whole.

**Cause.** `Cluster::answers_for` gives a name's chores to its first holder that is up, whatever its room. The refresh fails there with `53100`, and so does the write that would note the failure.

**Fix.** The next node in line refreshes a capture that has stayed due for 15 s, whatever the reason ([the design](../schedules-and-shares.md)). Four failures in a row are recorded even if each could pass, as `WI002` can.

**Test.** `upkeep::another_node_stands_in_for_one_that_cannot_refresh`, `upkeep::an_outage_that_keeps_a_capture_from_refreshing_is_shown`, and `bugs/timed/one_full_disk_stops_schedules_in_silence.py`.

**Cost.** Such a capture is 15 s late. One that fails everywhere is tried by up to three nodes, each less and less often.
