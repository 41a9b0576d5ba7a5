# `SEEK` refused a median, or any other float

State: mended
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** `percentile_cont` got `42804`, "each side of SO THAT must be a single number".

**Cause.** Only integers and numerics counted as numbers.

**Fix.** Each side is cast to `numeric`.

**Test.** `golden/seek_on_a_median.slt`.

**Cost.** None.
