# After SET scenario, INSERT … SELECT from a capture stored the baseline

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The `SELECT` alone gave the scenario. A capture that only a scenario's subquery read missed the
session's scenario too.

**Cause.** The session's scenario was added only to commands that may have a `WHAT IF`, and only if their `SELECT` named
a capture.

**Fix.** Every statement that reads a capture anywhere gets it. An `UPDATE` or a `DELETE` reads its own table as it is
stored.

**Test.** `crates/whatif/tests/golden/scenario_is_never_passed_over.slt`.

**Cost.** None.
