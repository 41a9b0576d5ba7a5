# Where the result moves in steps, `SEEK`'s "nearest" is neither of the two values between which it passes the target

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Fees are kept to the cent, so revenue is flat between roundings. The detail named two factors, and the answer was a third, from further along the flat part.

**Cause.** `Tried::nearest` in `capture/src/explore/seek.rs` takes the least of all tried values that are equally near.

**Fix.** None yet. Where there is a crossing, choose between its two values.

**Way round.** Take the values from `detail`.

**Test.** `bugs/open/wrong/seek_names_neither_neighbour.py`.

**Cost.** None.
