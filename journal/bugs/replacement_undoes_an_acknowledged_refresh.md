# `CREATE OR REPLACE CAPTURE` undoes a `REFRESH` that was acknowledged while it ran

State: mended
Class: lost
Found by: a tester (a model) of the promises

**How it showed.** Readers saw a table's corrected rows after the refresh, and the old ones again once the replacement had committed.

**Cause.** New content replaced whatever the name had, though that was made from later rows.

**Fix.** A replacement or a clone starts again if the capture has meanwhile come to a version of one of its tables that may be later than its own, or to other views. A second tester showed that the first fix had overlooked those.

**Test.** `no_capture_goes_back_to_rows_that_were_refreshed_or_purged_away` in `session/tests/it/overlaps.rs`.

**Cost.** A replacement that five such refreshes overtake gets `40001`. A schedule waits for it.
