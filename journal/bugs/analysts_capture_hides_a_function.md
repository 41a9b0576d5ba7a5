# An analyst with no privilege makes everybody's calls of a function fail, by giving a capture in `public` the function's signature as its name

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The administrator's `SELECT fee(1)` gets 42883, and cannot make `public.fee(integer)` either.

**Cause.** `SearchPath::has_function` (crates/tables/src/schemas.rs) takes any entry whose name begins with `fee(` for a function.

**Fix.** The search path reads the entry's kind when it settles its names. And nothing but a function may take a name that some function could have, such as `fee(integer)`; `fee(in euros)` is still free.

**Test.** `uses.rs` (`an_analyst_takes_no_name_that_a_function_or_its_body_has`).

**Cost.** A new table, view, capture or scenario of such a name gets `42939`. Those that exist stay.
