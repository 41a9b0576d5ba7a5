# A sweep described a parameter as an integer if one of its points was one

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** With `fee * ($f + $1)` and `$f IN (0.9, 1, 1.1)`, asyncpg sent 0.05 as 0, so all points lost the surcharge.

**Cause.** The statements were bound at one point, and in the `SELECT` the first point decided.

**Fix.** Both are bound at a point of each type, and a parameter gets the type that holds them all. So no fraction is dropped, but [it may be refused](sweep_refuses_the_fraction_that_it_described.md), as in one of the two sweeps that showed this.

**Test.** `questions::a_parameter_beside_an_input_has_a_type_for_all_points`.

**Cost.** None.
