# After the upgrade, scenarios and defaults of 0.6 still change their function, and a body in a string gets 42725

State: open
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** 1. label(varchar) is replaced by itself, and label(text) is made: the scenario calls label(text). So does one made after the upgrade. 2. A
body in a string that calls label(name) then gets 42725. PostgreSQL answers. 3. fee(integer, integer) gains a default: the scenario's fee(n) goes over to it,
200 for 101. So in 0.6. 4. The default of a function with a body in a string takes a later overload. So in 0.6. Control: all is made by the new program.

**Cause.** 1. `function_known_as` (tables/src/functions.rs) finds the recorded "label(text)" before the heir. 2. `Definition::fit` (language/src/bind/inline.rs)
knows no varchar. 3, 4. `function::create` (session/src/function.rs) settles only `views_over`, which has neither scenarios nor such functions.

**Fix.** None yet.

**Test.** `bugs/long/wrong/texts_of_0_6_go_over_to_a_later_overload.py`, which is expected to fail.
