# `SEEK` kept six digits of a `real`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes, as a lead

**How it showed.** For a target of 1234543, it called 1234535 exact. No release had this.

**Cause.** [Floats were cast to `numeric`](seek_refuses_a_median.md), which keeps 6 digits, or 15 of a `double precision`.

**Fix.** A `real` counts as the number that it prints as, and so does a `double precision` from 10¹⁵ on. Below that the 15 digits stay, so that `3 * 0.1` meets 0.3.

**Test.** `golden/seek_on_floats.slt`.

**Cost.** None.
