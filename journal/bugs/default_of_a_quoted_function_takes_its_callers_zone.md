# The default of a function's parameter moves with its caller's time zone, if the function's body is a string

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** With DEFAULT '2026-02-01' made in New York, a reader in Tokyo counts a call of 31 January (New York) too. Control: the same function with
RETURN.

**Cause.** tables/src/write_out.rs skips with_literals_as_stored for the whole definition of a quoted function, which has the defaults beside the body.

**Fix.** Only the body is read at each call. The defaults keep their time zone and their functions, as a view's query does.

**Test.** `overloads.rs` (`a_functions_defaults_and_columns_are_kept_as_in_postgresql`).

**Cost.** The functions that a default calls cannot be dropped without it. A capture that 0.6 made with a moved default is `stale`.
