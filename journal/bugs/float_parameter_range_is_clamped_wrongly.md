# A float parameter with a large range gave wrong answers, even with no scenario

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** With `$bar BETWEEN 2e17 AND 3e17`, `flops < $bar` counted no row.

**Cause.** Values outside the range were stored as its end plus or minus 1, which for a large float is the end itself.

**Fix.** Floats are not clamped.

**Test.** `crates/whatif/tests/golden/wide_range_of_a_float_parameter.slt`.

**Cost.** Such a capture has a term for each float beyond the range too. For what 0.2 made in this way, see
`captures_of_0_2_keep_wrong_terms`.
