# relaxed_sql is a syntax error on PostgreSQL if the query takes a member of a parameter, as in $rates[tier]

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** It has CAST(… AS numeric[])[tier], which needs parentheses. 42601. Control: the parameter in parentheses.

**Cause.** Editor::filled in language/src/relaxable/editor.rs. Our own parser takes the form, so the check before it is returned passes.

**Fix.** A parameter that has a subscript or a slice is written in parentheses.

**Test.** `relaxed_sql_gives_its_row_in_postgresql` in `random_forms.rs`.

**Cost.** None.
