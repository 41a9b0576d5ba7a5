# A capture's plan doubled with each `coalesce`

State: mended
Class: refused
Found by: a tester (a model) of the evaluator

**How it showed.** 22 steps of `coalesce(x + fee, 0)` over 100 rows got `53200`.

**Cause.** Each became a `CASE` on a test for NULL, which copied the tests of the steps before.

**Fix.** A `coalesce` whose test would have over 200 nodes stays as it is.

**Test.** `copying::steps_under_a_sum`.

**Cost.** Past that size its operands are kept in the terms' keys.
