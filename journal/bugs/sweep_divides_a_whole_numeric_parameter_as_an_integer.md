# A sweep computes with a whole `numeric` parameter as an integer

State: open
Class: wrong
Found by: a tester (a model) of the last fixes

**How it showed.** `SWEEP $f IN (1.5, 2) SELECT $1 / $f` describes `$1` as `numeric`. For 5 it gives 2 at the point 2, where version 0.4 gives 2.5.

**Cause.** `arguments` (`server/src/wire/parameters.rs`) leaves a whole value for each point to type, as the statement by itself would.

**Fix.** One was built, and taken back. With the described type at every point, `7 / 2` gave 3 until the statement was described and 3.5 afterwards, and only if another point was a fraction. The manual promises that no point depends on the others. It also took a change to `parameters::a_sweep_takes_the_fraction_that_it_has_described`, which a second reader (a model) found weaker. A cast, as in `$1::numeric`, says which is meant.

**Test.** `bugs/open/wrong/sweep_divides_a_whole_numeric_parameter_as_an_integer.py`.

**Cost.** None.
