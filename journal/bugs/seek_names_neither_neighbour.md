# `SEEK` named neither neighbour of the crossing

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Where the result moves in steps, `nearest` came with whichever value of the nearer step was tried first.

**Cause.** `Tried::nearest` took the least of the values that were equally near.

**Fix.** Among those, one beside the crossing comes first.

**Test.** `questions::seek_names_a_neighbour_of_the_crossing`.

**Cost.** None.
