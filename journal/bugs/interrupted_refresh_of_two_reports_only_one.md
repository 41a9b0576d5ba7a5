# After a crash in `REFRESH CAPTURE a, b`, only `a` is listed as failed

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** `whatif.captures` had no row for `b`, which was as stale.

**Cause.** The write that lists a further capture began only when its turn came.

**Fix.** All begin at the start. They end just before the commit, so a crash within the commit itself still lists only the first.

**Test.** `every_capture_of_a_refresh_is_listed_from_its_start` in `session/tests/it/overlaps.rs`.

**Cost.** None.
