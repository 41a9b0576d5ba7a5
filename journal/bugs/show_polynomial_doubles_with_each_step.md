# `SHOW POLYNOMIAL … LIMIT 1` takes all of a node's memory for a capture that adds interest for 24 months

State: open
Class: refused
Found by: a tester (a model) of the design

**How it showed.** The capture has 100 rows, and its scenarios take milliseconds. The statement fills the node, and gets `53200`.

**Cause.** Probably `Polynomials::spelled` in `provenance/src/show.rs`, which writes a computed column out at each use.

**Fix.** None yet. Shorten the text past a size.

**Test.** `bugs/open/refused/show_polynomial_doubles_with_each_step.py`.

**Cost.** None.
