# A refresh succeeded, and left a capture that had lost a file unanswerable

State: mended
Class: faults
Found by: a tester (a model) of refreshes

**How it showed.** On a lone node a file of terms was damaged, and scenarios got `WI002`. `REFRESH CAPTURE` worked incrementally and committed, and they still got it.

**Cause.** A refresh started afresh only if following the changes happened to read the lost file. Nobody looked for those that it takes over, and a lone node's commit does not either.

**Fix.** After following the changes it has the holders vouch for the old capture's files, as a cluster's commit does. If every node denies one, it starts afresh (`Previous::follow`).

**Test.** `refresh::a_capture_that_has_lost_a_file_is_made_afresh`.

**Cost.** Each incremental refresh asks the holders once more. After a restart, a lone node's first one reads and verifies the capture's files.
