# `SHOW POLYNOMIAL` doubled with each step

State: mended
Class: refused
Found by: a tester (a model) of the design

**How it showed.** One term of a capture that adds interest for 24 months filled the node's memory.

**Cause.** A computed column was spelled at each of its uses.

**Fix.** One that takes over 2,000 characters is spelled once, under a number.

**Test.** `copying::steps_under_a_sum`.

**Cost.** None.
