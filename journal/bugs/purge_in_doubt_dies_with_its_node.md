# A `PURGE` that gets `40003` stays half done if its node is then stopped

State: open
Class: security

**How it showed.** It is what remains of `purge_in_doubt_stays_half_done`. `whatif.captures` shows the captures as
`unpurged`, and the error asks for the purge to be sent again.

**Cause.** Only the process that made the commit knows that it is to refresh the captures. If that is cut off for longer than
its lease, it still does, but they are not pending meanwhile.

**Fix.** None yet. Another node would need a record of the purge, with its user and settings. `unpurged` alone will not do:
it is also true after a purge that was cancelled, or whose refresh fails every time.

**Test.** `bugs/open/security/purge_in_doubt_dies_with_its_node.py`.

**Cost.** None.
