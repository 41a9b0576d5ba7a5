# COMPARE took a float column for part of the key

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** A median that changed was shown as one row that vanished and one that appeared.

**Cause.** Only exact numbers counted as numbers.

**Fix.** A float is a measure, and its difference is a float of the same type.

**Test.** `crates/whatif/tests/golden/each_point_is_its_own_question.slt`.

**Cost.** None.
