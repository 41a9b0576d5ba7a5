# A capture whose schedule has followed the rename of its table is shown as stale for ever, and ever further behind

State: open
Class: wrong
Found by: a tester (a model) of changing data

**How it showed.** After the rename the capture refreshes itself and has the new rows. But `stale` stays true and `behind` grows, and no refresh clears them.

**Cause.** `Transaction::is_stale` in `tables/src/pins.rs` looks a table up by its captured name. The schedule goes by its id.

**Fix.** None yet. Go by the id in both.

**Way round.** Replace the capture, with the new name in its query.

**Test.** `bugs/open/wrong/scheduled_capture_stays_stale_after_a_rename.py`.

**Cost.** None.
