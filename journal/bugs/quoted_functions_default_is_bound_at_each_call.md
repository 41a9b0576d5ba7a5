# The default of a function with a quoted body is read in the caller's time zone, and so is six hours off

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Writer::definitions_for` (crates/tables/src/write_out.rs) and `stored_text` (crates/session/src/function.rs) take the whole definition for
late-bound.

**Fix.** Only the body is read at each call. The defaults keep their time zone and their functions, as a view's query does.

**Test.** `overloads.rs` (`a_functions_defaults_and_columns_are_kept_as_in_postgresql`).

**Cost.** The functions that a default calls cannot be dropped without it. A capture that 0.6 made with a moved default is `stale`.
