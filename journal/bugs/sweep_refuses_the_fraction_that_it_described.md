# A sweep describes its parameter as numeric, and then refuses a fraction for it

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** With `$f IN (1, 0.9)`, 0.05 for the `$1` of `$f * $1` gets `22P02`.

**Cause.** [Only the description is widened](sweep_describes_a_parameter_by_its_one_whole_point.md). The value is mostly bound without a type, and at the point 1 it is read as an integer.

**Fix.** None was tried.

**Way round.** Write the point `1.0`, or cast the parameter.

**Test.** `bugs/open/refused/sweep_refuses_the_fraction_that_it_described.py`.

**Cost.** None.
