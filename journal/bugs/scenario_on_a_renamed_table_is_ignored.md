# After a table was renamed, its captures answered scenarios on it with the baseline

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** After `ALTER TABLE sales RENAME TO orders`, `UPDATE orders` changed nothing in the capture. Two
columns that swapped names were taken for each other.

**Cause.** A capture knew its tables only by the names that they had when it was made.

**Fix.** Each statement with a scenario finds the capture's tables by their ids (`capture/src/ask/renamed.rs`). An old
name holds until it means something else.

**Test.** `crates/whatif/tests/golden/renames_after_a_capture.slt`.

**Cost.** A scenario looks up the current entry of each of its capture's tables. A sweep over a capture with renamed
tables goes point by point.
