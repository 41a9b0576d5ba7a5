# A one-row `UPDATE` never commits beside a few analysts and three captures, though it is quick beside either

State: open
Class: crash
Found by: a tester (a model) of overload

**How it showed.** On one core such updates commit by the dozen beside six analysts, or beside three captures. Beside both, none did in 15 s.

**Cause.** In `scheduler/src/queue.rs` a job that has passed others keeps one of two places for that until it has had 2 s of processor time. [Starved](capture_starves_beside_a_few_analysts.md), that takes minutes.

**Fix.** None yet. Give up the place when the head start is over, and keep each pool's share.

**Test.** `bugs/open/crash/small_write_waits_behind_starved_work.py`.

**Cost.** None.
