# A sweep describes its parameter as numeric, and then refuses a fraction for it

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** With `$f IN (1, 0.9)`, 0.05 for the `$1` of `$f * $1` gets `22P02`.

**Cause.** [Only the description is widened](sweep_describes_a_parameter_by_its_one_whole_point.md). The value is mostly bound without a type, and at the point 1 it is read as an integer.

**Fix.** The description notes the parameters that are integers at only some points. A value for one that is no `bigint` has the described type at all of them. Each point reads any other as it would alone, so a division of integers stays one.

**Test.** `parameters::a_sweep_takes_the_fraction_that_it_has_described`.

**Cost.** None.
