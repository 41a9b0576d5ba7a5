# An analyst with no privilege makes everybody's calls of a function fail, by giving a capture in `public` the function's signature as its name

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The administrator's `SELECT fee(1)` gets 42883, and cannot make `public.fee(integer)` either.

**Cause.** `SearchPath::has_function` (crates/tables/src/schemas.rs) takes any entry whose name begins with `fee(` for a function.

**Fix.** None yet.

**Test.** `bugs/open/security/analysts_capture_hides_a_function.py`, which is expected to fail.
