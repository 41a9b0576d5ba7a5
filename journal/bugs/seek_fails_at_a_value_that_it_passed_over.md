# `SEEK` failed at a value that it had passed over

State: mended
Class: refused
Found by: a tester (a model) of the mends to questions

**How it showed.** `22012` at a price of 7, after it had met the target at 9.

**Cause.** The fix of `seek_misses_a_turn_between_two_values` halved again, and raised that error.

**Fix.** Such an error ends the halving.

**Test.** `golden/seek_tries_every_value.slt`.

**Cost.** None.
