# Under ROLLUP, a call whose body equals another key is merged with that key, and the subtotals show a value in the place of NULL

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Binder::inlined` (crates/language/src/bind/inline.rs) puts the body in the call's place before grouping keys are matched, so a call is taken for its
body.

**Fix.** None yet.

**Test.** `bugs/open/wrong/inlined_call_is_taken_for_another_grouping_key.py`, which is expected to fail.
