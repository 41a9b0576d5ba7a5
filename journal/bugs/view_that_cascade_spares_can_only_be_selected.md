# A view that `DROP COLUMN … CASCADE` spares may not be readable by a write or a scenario

State: open
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** It computes with the column in a `WITH` query, and shows nothing of that. A `SELECT` is answered, and a change that reads it gets `42883`.

**Cause.** Only a query goes through `with_fitting_stand_ins`.

**Fix.** None was tried.

**Test.** `bugs/open/refused/view_that_cascade_spares_can_only_be_selected.py`.

**Cost.** None.
