# A sweep still refused a fraction that two statements read

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions

**How it showed.** 0.05 got `22P02` for the `$1` of `$f + $1`, if another statement added it to a `numeric`.

**Cause.** [Only a parameter's first type](sweep_refuses_the_fraction_that_it_described.md) was compared among the points.

**Fix.** So is how often it is taken for an integer.

**Test.** `parameters::a_sweep_takes_the_fraction_that_it_has_described`.

**Cost.** None.
