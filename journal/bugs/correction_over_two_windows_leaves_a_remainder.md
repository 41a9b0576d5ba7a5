# Deleted rows left a remainder in a corrected sum over two windows

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The correction took away other pairs of numbers than the capture had put in.

**Cause.** A window did not break its ties by the results of the windows before it, which by then told the rows apart.

**Fix.** It does. A capture of 0.2 lacks those keys, and is not corrected through such windows until it is refreshed.

**Test.** `golden/computed_twice.slt`.

**Cost.** Further sort keys for each window after the first.
