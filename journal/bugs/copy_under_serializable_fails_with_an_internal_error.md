# Under SERIALIZABLE, every COPY … FROM by itself gets XX000 after all its rows were read, if the search path has a schema other than public

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `copy` in load/src/statements.rs narrows the snapshot to its table (`Transaction::narrow_to`). The commit then checks all that was looked up
(`Reads::check` in tables/src/reads.rs), which includes the schemas of the search path.

**Fix.** None yet.

**Test.** `bugs/open/refused/copy_under_serializable_fails_with_an_internal_error.py`, which is expected to fail.
