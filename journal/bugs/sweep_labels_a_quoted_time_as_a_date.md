# A sweep computed with a quoted time, and labelled the point without it

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** In `IN (DATE '2026-01-01', '2026-01-02 10:00')`, the second point was shown as 2026-01-02, beside the rows for ten o'clock.

**Cause.** The column's type came from the typed values alone.

**Fix.** It is `timestamp` if a quoted value beside dates has a time.

**Test.** `golden/sweep_shows_a_quoted_time.slt`.

**Cost.** None.
