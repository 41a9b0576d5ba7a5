# SIGHUP ended a node, and systemd did not start it again

State: mended
Class: faults
Found by: a tester (a model) of the record of clients' requests

**How it showed.** The node died without draining or logging. systemd counts that signal as a clean exit.

**Cause.** The node had no handler for it.

**Fix.** A node ignores it. PostgreSQL reads its settings again, and a node has none to read.

**Test.** `a_hangup_does_not_end_the_process` in `whatif/src/process.rs`.

**Cost.** A node that was started in a terminal outlasts it.
