# A capture that a purge could not refresh forgets that its table was renamed

State: open
Class: wrong
Found by: a tester of the fixes

**How it shows.** A captured table is renamed, and `PURGE` of it gets `WI004`. Until the capture is made again, a scenario that has the new name gives the baseline, with a notice that nothing reads the table. One for a new table of the old name changes the capture.

**Cause.** `successor` in `tables/src/pins.rs` looks for a renamed table only while the capture pins it, so a purged table passes for a dropped one.

**What was tried.** Its kin is mended: a name that was free when the capture was made was lost when the table was dropped (`golden/names_that_several_tables_had.slt`). For this one no fix was built. To look for the table by its id would have every question to a capture of dropped tables read the whole catalog. Better would be for the purge to leave a mark in the pin's place. The way round is to make the capture again, as `WI004` asks.

**Test.** `bugs/open/wrong/unpurged_capture_forgets_a_rename.py`.
