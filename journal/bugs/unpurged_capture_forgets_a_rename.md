# A capture that a purge could not refresh forgets that its table was renamed

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** A captured table was renamed, and `PURGE` of it got `WI004`. Until the capture was made again, a scenario that had the new name gave the baseline. One for a new table of the old name changed the capture.

**Cause.** `successor` in `tables/src/pins.rs` looked for a renamed table only while the capture pinned it, so a purged table passed for a dropped one.

**Fix.** Without a pin, it looks for the table by its id.

**Test.** `golden/unpurged_capture_follows_a_rename.slt`.

**Cost.** A question to a capture whose table was dropped looks through the catalog's entries, once for each such table. On five busy nodes with four dropped tables, the median went from 0.8 to 2 ms, and with 950 tables from 1–3 to 6–16 ms, or 20 during commits. With two nodes paused just after a large commit, a first answer took 1.1 s in place of under 10 ms.
