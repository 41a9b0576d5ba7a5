# `SEEK` can miss a turn between two values that it tried, and still gives a verdict

State: open
Class: wrong
Found by: not recorded

**How it showed.** A bonus is paid only at prices of 510 to 515. From 0 to 1,000, the verdict is `unreachable`. The manual admits it (E18).

**Cause.** `capture/src/explore/seek.rs` judges the whole range by 33 values.

**Fix.** None yet. A verdict about the whole range needs every value, or a proof that the result is monotone. Without one it should claim less.

**Way round.** `SWEEP` the range first.

**Test.** `bugs/open/wrong/seek_misses_a_turn_between_two_values.py`.

**Cost.** None.
