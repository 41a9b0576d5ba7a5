# A view that `DROP COLUMN … CASCADE` spares may not be readable by a write or a scenario

State: mended
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** It computes with the column in a `WITH` query, and shows nothing of that. A `SELECT` is answered, and a change that reads it gets `42883`.

**Cause.** Only a query goes through `with_fitting_stand_ins`.

**Fix.** Every whole plan goes through it: a change, a `MERGE` and a `SET` too.
A lost column that is bound as a text can also give `0A000`, in `RANGE 1 PRECEDING` or `substring(g FROM x FOR 2)`. That made `DROP COLUMN … CASCADE` fail, and now counts as an error of types.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.
