# A sweep over the places of round() rounded every point's result to those of the first

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `SWEEP $places FROM 0 TO 4 SELECT sum(round(charge, $places))` gave whole numbers.

**Cause.** The columns' types were taken from one value of each type, and a scale can depend on the value.

**Fix.** A number column is plain `numeric` unless it has the same type while the inputs are unknown.

**Test.** `crates/whatif/tests/golden/each_point_is_its_own_question.slt`.

**Cost.** None.
