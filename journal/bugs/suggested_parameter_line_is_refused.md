# The line that was suggested for a parameter outside its domain got 42710 from ALTER CAPTURE

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `ALTER CAPTURE … ALLOW (SET $times …)` said that the parameter is declared twice.

**Cause.** `ALTER` only ever added lines.

**Fix.** A line that declares a parameter again takes the place of the old one, if its type and default are the same.

**Test.** `crates/whatif/tests/golden/what_a_capture_need_not_refuse.slt`.

**Cost.** None.
