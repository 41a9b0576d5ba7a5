# After the upgrade, scenarios and defaults of 0.6 still change their function, and a body in a string gets 42725

State: mended
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** 1. label(varchar) is replaced by itself, and label(text) is made: the scenario calls label(text). So does one made after the upgrade. 2. A
body in a string that calls label(name) then gets 42725. PostgreSQL answers. 3. fee(integer, integer) gains a default: the scenario's fee(n) goes over to it,
200 for 101. So in 0.6. 4. The default of a function with a body in a string takes a later overload. So in 0.6. Control: all is made by the new program.

**Cause.** 1. `function_known_as` (tables/src/functions.rs) finds the recorded "label(text)" before the heir. 2. `Definition::fit` (language/src/bind/inline.rs)
knows no varchar. 3, 4. `function::create` (session/src/function.rs) settles only `views_over`, which has neither scenarios nor such functions.

**Fix.** The upgrade records each call's function in all views, functions and scenarios (`migrate/src/callees.rs`), in place of two statements that did so for
some of them. A function that has not told its `varchar`s is followed by its id. Where the old score ties, PostgreSQL's rules decide.

**Test.** `migration_from_0_6::stored_texts_keep_their_functions_their_forms_and_their_makers`, over a folder that 0.6 made from `formats/stored-calls.sql`.

**Cost.** The upgrade commits each stored text twice, and binds those views and functions that have calls.
