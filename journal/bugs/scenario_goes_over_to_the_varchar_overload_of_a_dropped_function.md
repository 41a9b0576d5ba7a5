# A named scenario that calls label(text) answers by label(varchar) once its own function is dropped

State: mended
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** It has to get 42883. Control: the other overload is label(bpchar).

**Cause.** `function_known_as` (crates/tables/src/functions.rs) takes any f(varchar) for the heir of a recorded f(text), also where both were made today.

**Fix.** A text records which of its functions had not told their `varchar`s. Only those have heirs of another spelling.

**Test.** `overloads::a_scenario_chooses_again_after_a_retyping_and_only_among_what_it_had`.

**Cost.** None.
