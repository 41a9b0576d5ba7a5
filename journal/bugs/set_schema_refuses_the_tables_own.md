# `SET SCHEMA` to a table's own schema got `42P07`

State: mended
Class: refused
Found by: a tester (a model) of names

**How it showed.** PostgreSQL does nothing.

**Cause.** It was a rename to a name that is taken.

**Fix.** It leaves the table where it is.

**Test.** `names::schemas_and_the_search_path_are_as_in_postgresql`.

**Cost.** None.
