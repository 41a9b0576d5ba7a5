# A reader of a view got the values that it hides from the bounds of her own copy

State: mended
Class: security
Found by: a tester (a model) of the design

**How it showed.** A view turned some salaries to NULL. She copied it, captured the copy, and `DESCRIBE CAPTURE` gave a hidden salary as the greatest.

**Cause.** A vector's `min` and `max` only rule out overflow, so they outlast a filter and cover what lies under a NULL. `Summary` stored them as
the rows' range, and `DESCRIBE CAPTURE` printed that.

**Fix.** `Summary` takes `Vector::extremes`, which is computed from the values that are not NULL. `DESCRIBE CAPTURE` reads the least and greatest
value from the capture's rows, so it shows neither a bound that version 0.4 stored nor the value of a deleted row. `PURGE` tightens the stored ones.

**Test.** `bounds::a_copy_of_a_view_keeps_nothing_of_what_that_hides` and `bounds::a_capture_is_described_by_the_rows_that_it_has`. `exact`'s `twin` tests hold `extremes` to the values of random vectors.

**Cost.** One more pass over each number that is stored. `DESCRIBE CAPTURE` scans each column that it describes.
