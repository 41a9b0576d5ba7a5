# A sweep refused a large whole parameter that it had described as `numeric`

State: mended
Class: refused
Found by: a tester (a model) of the core

**How it showed.** `SWEEP $f IN (0.9, 1) SELECT $1 * $f` got `22003` for 3000000000. No release had this.

**Cause.** Any `bigint` was left for each point to type, though the whole point reads an `integer`.

**Fix.** The description notes such a point. A value that it cannot hold has the described type.

**Test.** `parameters::a_sweep_takes_the_fraction_that_it_has_described`.

**Cost.** None.
