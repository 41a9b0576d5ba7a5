# The upgrade shifts a list of names over a `COMPARE` in a statement of `what_if()`'s string

State: open
Class: wrong
Found by: a tester (a model) of the later fixes to questions and joins

**How it showed.** A view of 0.4 gave 7, and 0 after the upgrade, with no error.

**Cause.** Not found. [The same list in the string of `answer()`](upgrade_shifts_a_list_of_names_inside_a_string.md) is refused, by `moved_inside` in `session/src/view_columns.rs`.

**Fix.** None was tried.

**Test.** `bugs/open/wrong/upgrade_still_shifts_a_list_of_names_in_a_calls_statement.py`.

**Cost.** None.
