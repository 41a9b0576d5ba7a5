# CREATE CAPTURE failed on a NaN in a row that the query's WHERE drops

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `sum(reading::numeric) … WHERE valid` ran, and its capture got `0A000`.

**Cause.** An optimistic plan gave way to a careful one only after errors of the classes 21, 22 and 23.

**Fix.** `Code::may_depend_on_rows` also has `0A000` and class 54, and every place that gives way asks that.

**Test.** `crates/whatif/tests/golden/what_a_capture_need_not_refuse.slt`.

**Cost.** A plan that fails so for good is tried once more before its error is given.
