# The ALLOW line that a rerun suggested did not parse

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** For the columns `"Rate"` and `"group"` it was `UPDATE plans SET Rate BY (group)`.

**Cause.** Names were written without quotes.

**Fix.** They are quoted where they need it.

**Test.** `crates/whatif/tests/golden/what_a_capture_need_not_refuse.slt`.

**Cost.** None.
