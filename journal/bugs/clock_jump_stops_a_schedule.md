# A clock that runs ahead for a few seconds stops `REFRESH EVERY` for as long as it was ahead, and nothing tells of it

State: open
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** One refresh was made while the clock was a day ahead. With the clock right again the capture followed no write. It had no `refresh_error`, and was `behind` by 0 s.

**Cause.** `Origin::age` in `tables/src/records.rs` takes a `captured_at` in the future for an age of 0.

**Fix.** None yet. Such an age is unknown, so the refresh is due.

**Way round.** Send `REFRESH CAPTURE` once.

**Test.** `bugs/open/faults/clock_jump_stops_a_schedule.py`.

**Cost.** None.
