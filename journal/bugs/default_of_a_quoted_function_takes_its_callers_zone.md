# The default of a function's parameter moves with its caller's time zone, if the function's body is a string

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** With DEFAULT '2026-02-01' made in New York, a reader in Tokyo counts a call of 31 January (New York) too. Control: the same function with
RETURN.

**Cause.** tables/src/write_out.rs skips with_literals_as_stored for the whole definition of a quoted function, which has the defaults beside the body.

**Fix.** None yet.

**Test.** `bugs/open/wrong/default_of_a_quoted_function_takes_its_callers_zone.py`, which is expected to fail.
