# A clock that runs ahead for a few seconds stops `REFRESH EVERY` for as long as it was ahead

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** After one refresh with the clock a day ahead, a capture with a period of a second followed no write, and was behind by 0 s.

**Cause.** A `captured_at` in the future counted as an age of 0.

**Fix.** The age is the distance from now in either direction. So such a capture is due at once, or within two periods if the clock was ahead by less than one.

**Test.** `bugs/mended/clock_jump_stops_a_schedule.py`, since it takes a wrong clock.

**Cost.** Until it is refreshed, such a capture's `behind` is that distance.
