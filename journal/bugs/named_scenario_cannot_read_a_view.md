# A named scenario that read a view was accepted, and failed at every use

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** It got `42809`, though the same statement ran in `WHAT IF`.

**Cause.** Views were written out only in the text that the client sent.

**Fix.** They are written out in a named scenario's text each time it is used.

**Test.** `crates/whatif/tests/golden/scenario_is_never_passed_over.slt`.

**Cost.** None.
