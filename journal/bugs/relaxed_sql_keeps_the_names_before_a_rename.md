# `relaxed_sql` kept the names from before a rename

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** A column was put aside and another took its name. The explanation was right, and its SQL read the other column. After a table's rename it got `42P01`.

**Cause.** The captured text was printed as it was.

**Fix.** Once it is checked, each table in it that has been renamed or altered gives way to its name of today, or to a subquery that has its columns under the
captured names, as in a view (`CapturedTables::query_of_today`).

**Test.** `relaxed_sql::the_names_are_those_of_today`.

**Cost.** Each explanation looks its tables up in the catalog's snapshot.
