# The default of a function with a quoted body is read in the caller's time zone, and so is six hours off

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Writer::definitions_for` (crates/tables/src/write_out.rs) and `stored_text` (crates/session/src/function.rs) take the whole definition for
late-bound.

**Fix.** None yet.

**Test.** `bugs/open/wrong/quoted_functions_default_is_bound_at_each_call.py`, which is expected to fail.
