# A sweep computes with a whole `numeric` parameter as an integer

State: mended
Class: wrong
Found by: a tester (a model) of the last fixes

**How it showed.** `SWEEP $f IN (1.5, 2) SELECT $1 / $f` describes `$1` as `numeric`. For 5 it gives 2 at the point 2, where version 0.4 gives 2.5.

**Cause.** `arguments` (`server/src/wire/parameters.rs`) leaves a whole value for each point to type, as the statement by itself would.

**Fix.** A parameter that has been described has that type at every point, as in 0.4. One that has not, or that statements share, is still typed by each.

**Test.** `parameters::a_sweep_takes_the_fraction_that_it_has_described`.

**Cost.** None.
