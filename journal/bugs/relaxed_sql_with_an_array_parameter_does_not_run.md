# relaxed_sql is a syntax error on PostgreSQL if the query takes a member of a parameter, as in $rates[tier]

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** It has CAST(… AS numeric[])[tier], which needs parentheses. 42601. Control: the parameter in parentheses.

**Cause.** Editor::filled in language/src/relaxable/editor.rs. Our own parser takes the form, so the check before it is returned passes.

**Fix.** None yet.

**Test.** `bugs/open/wrong/relaxed_sql_with_an_array_parameter_does_not_run.py`, which is expected to fail.
