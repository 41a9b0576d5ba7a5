# A question went by the old type and default of a retyped column that it did not name

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to questions

**How it showed.** Through `offers.*` it was divided as an integer, and an `INSERT` gave it the old default.

**Cause.** `Scope::check_places` looked only for the column's name.

**Fix.** Any `INSERT` into such a table, and any change to it with a subquery or a `FROM`, gets `42702` again.

**Test.** `golden/axis_after_columns_have_changed.slt`.

**Cost.** None.
