# A named scenario that calls label(text) answers by label(varchar) once its own function is dropped

State: open
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** It has to get 42883. Control: the other overload is label(bpchar).

**Cause.** `function_known_as` (crates/tables/src/functions.rs) takes any f(varchar) for the heir of a recorded f(text), also where both were made today.

**Fix.** None yet.

**Test.** `bugs/open/wrong/scenario_goes_over_to_the_varchar_overload_of_a_dropped_function.py`, which is expected to fail.
