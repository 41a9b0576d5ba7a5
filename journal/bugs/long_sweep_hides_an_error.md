# A point that is an error by itself was answered in a sweep of eight points or more

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `SET price = 1 / $x WHERE product = 'none'` passed at `$x = 0`.

**Cause.** In one plan the input is a parameter, so its constants were computed only for rows that needed them.

**Fix.** The statements are also bound at each point. If that fails anywhere, the points are asked one by one.

**Test.** `crates/whatif/tests/golden/each_point_is_its_own_question.slt`.

**Cost.** A sweep in one plan binds its statements once for each point.
