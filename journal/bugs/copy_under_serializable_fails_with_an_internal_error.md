# Under SERIALIZABLE, every COPY … FROM by itself gets XX000 after all its rows were read, if the search path has a schema other than public

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** A lone `COPY` let go of all names but its table's, so that others could give their space back. The commit then checked all that had been looked up, which includes the schemas of the search path.

**Fix.** It keeps all the names that it has looked up.

**Test.** `transactions::a_serializable_copy_checks_the_schemas_that_it_has_looked_in` in `session`.

**Cost.** After more than eight look-ups it lets go of nothing.
