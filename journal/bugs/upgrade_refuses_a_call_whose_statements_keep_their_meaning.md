# The upgrade from 0.4 refuses some sound views over `what_if()`

State: open
Class: refused
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** One gets `55000` if the call's scenario lists the columns of a `COMPARE`, or has an unrelated list of names.

**Cause.** `recorded` (`migrate/src/calls.rs`) takes any such list for one that may have shifted.

**Fix.** None was tried. [The fix that caused it](upgrade_still_shifts_a_list_of_names_in_a_calls_statement.md) stays, since it prevents a wrong answer. Make the view again.

**Test.** `bugs/open/refused/upgrade_refuses_a_call_whose_statements_keep_their_meaning.py`.

**Cost.** None.
