# A purge without its client gives up if others hold the memory for ten seconds

State: mended
Class: security
Found by: a tester (a model), as a lead

**How it showed.** It was read in the code. The capture would stay `unpurged`, and be pending no more.

**Cause.** After twenty passing errors a purge waits and tries again, but it took any want of memory for the capture's own fault.

**Fix.** It waits also where the error says that other statements hold the memory.

**Test.** `a_purge_waits_for_memory_that_others_hold_but_not_for_more_than_there_is` in `session/src/purge/unattended.rs`.

**Cost.** None.
