# An analyst's capture was refused just after she had dropped or replaced others

State: mended
Class: refused
Found by: not recorded

**How it showed.** On a disk of 110 MiB, she replaced a capture of 10 MB again and again. The seventh got `53400`, and so did the next after she had dropped it,
though she had no capture left and no transaction open.

**Cause.** [Dropped captures count until they are released](dropped_captures_fill_the_disk.md), which takes a few heartbeats even if nothing keeps them.

**Fix.** They do not count while a capture is built. Before its commit they do, and if only they are in the way it waits up to 8 s for them to go.

**Test.** `share::tests::a_capture_waits_for_dropped_ones_unless_they_are_kept`.

**Cost.** Where an open transaction keeps them, the refusal comes after the work and those 8 s.
