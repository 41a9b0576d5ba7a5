# While one node repaired its disk, no node removed purged or dropped files

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** A minute after `PURGE`, every healthy node still had the row.

**Cause.** A pass of repair held the names that it had begun with, as a reader would, until it had fetched everything.

**Fix.** A pass lets go of the names before it fetches, and leaves to the next what it has not done in 5 s, so the repairing node collects too.

**Test.** `garbage_does_not_wait_for_a_long_repair` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
