# The first `SIGTERM` ended a retiring node's statements at once

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** A load was cut off, though it would have ended within `--drain-s`.

**Cause.** Any signal during a drain was taken for the second, also if a retirement had begun the drain.

**Fix.** A signal ends only the wait for writes, and `--drain-s` follows.

**Test.** `bugs/timed/sigterm_gives_a_retiring_nodes_statements_no_time.py`.

**Cost.** None.
