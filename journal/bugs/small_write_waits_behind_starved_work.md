# A one-row `UPDATE` never commits beside a few analysts and three captures, though it is quick beside either

State: mended
Class: crash
Found by: a tester (a model) of overload

**How it showed.** On one core such updates commit by the dozen beside six analysts, or beside three captures. Beside both, none did in 15 s.

**Cause.** In `scheduler/src/queue.rs` a job that has passed others keeps one of two places for that until it has had 2 s of processor time. [Starved](capture_starves_beside_a_few_analysts.md), that takes minutes.

**Fix.** Such a job leaves its place after 2 s by the clock, and [is no longer starved](capture_starves_beside_a_few_analysts.md).

**Test.** `starved_jobs_that_have_passed_leave_their_places_to_newcomers` in `scheduler`, and `bugs/timed/small_write_waits_behind_starved_work.py`.

**Cost.** More long statements may each have one job in memory: up to two more every 2 s.
