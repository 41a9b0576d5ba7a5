# A named scenario with fee(n) gets 42883 "fee(numeric) does not exist" once n becomes a numeric, though that function exists. 0.6 answers

State: mended
Class: refused
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** REFRESH SCENARIO mends it. Control: the same statement, typed.

**Cause.** `bind` (crates/capture/src/scenarios.rs) records only the chosen overload, and a scenario, unlike a view, keeps no column from being retyped.

**Fix.** A call in a scenario or a question also records the overloads that it had to choose from, and is given those of them that still exist. With the same
types it chooses the same one, and it still fails if that is gone. No later overload is among them.

**Test.** `overloads::a_scenario_chooses_again_after_a_retyping_and_only_among_what_it_had`.

**Cost.** Such a call is written out with several definitions, as in 0.6.
