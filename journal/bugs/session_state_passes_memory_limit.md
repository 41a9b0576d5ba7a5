# A session could make its node hold any amount of memory, a little at a time

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Two thousand empty temporary tables with long defaults ended a node within a second or two.

**Cause.** What outlives a statement had no owner and no bound.

**Fix.** Prepared statements, portals' parameters, savepoints, and temporary or uncommitted definitions are counted, for each
session and for all (`scheduler/src/kept.rs`). What would pass either bound is refused with `53400`.

**Test.** `governing::what_a_session_keeps_is_bounded_and_can_be_let_go`.

**Cost.** A session keeps at most 1/32 of `--memory-mib` or 8 MiB, and all together an eighth. One user's many connections can
fill that eighth, and others then keep only 32 KiB each.
