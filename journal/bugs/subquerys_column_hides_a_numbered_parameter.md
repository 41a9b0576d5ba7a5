# In a function's body, `$1` reads a subquery's column in the place of the argument: 44 becomes 40

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `with_named_placeholders` (crates/language/src/function.rs) turns `$1` into the name "$1". A subquery that selects it then has a column of that name,
which hides the parameter.

**Fix.** None yet.

**Test.** `bugs/open/wrong/subquerys_column_hides_a_numbered_parameter.py`, which is expected to fail.
