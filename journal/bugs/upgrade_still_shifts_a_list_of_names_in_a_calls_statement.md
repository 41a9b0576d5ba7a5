# The upgrade shifted a list of names over a `COMPARE` in a statement of `what_if()`'s string

State: mended
Class: wrong
Found by: a tester (a model) of the later fixes to questions and joins

**How it showed.** A view of 0.4 gave 7, and 0 after the upgrade, with no error.

**Cause.** The migration looked for [such a list](upgrade_shifts_a_list_of_names_inside_a_string.md) in `CallSite::sample`, which leaves out the statements of `what_if()`.

**Fix.** It also looks in the call as it is written. The view or scenario gets `55000` until it is made again.

**Test.** `formats/lists-in-calls.slt`.

**Cost.** None.
