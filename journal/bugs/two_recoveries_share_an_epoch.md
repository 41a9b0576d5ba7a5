# Two recoveries that begin in one second pass for one

State: mended
Class: lost
Found by: a second reader

**How it showed.** A second reader found it in the code. It was not played. The command is run on two sides of a cut at once, and both wait
out the same 20 s.

**Cause.** An epoch was the time in seconds. Two sides of one epoch are never in dispute, so on meeting, the one with the later mark goes on,
and the other's acknowledged changes are set aside without the operator having named it.

**Fix.** The voters' epoch ends in 20 random bits.

**Test.** `recoveries_in_one_second_have_different_epochs`.

**Cost.** None.
