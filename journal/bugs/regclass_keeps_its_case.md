# `'Plans'::regclass` was not folded

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `attrelid = 'Plans'::regclass` found no columns for `plans`, or those of a table `"Plans"`. A name that stands for nothing gave no rows, and not `42P01`.

**Cause.** The library spells the cast as a subquery, which compares the name as it is written.

**Fix.** A function of ours takes that subquery's place. It reads the name as a search path's names are read. One of PostgreSQL's own relations that we lack is still NULL, since clients mention many of them.

**Test.** `test_a_name_that_is_cast_to_regclass_is_read_as_any_other` in `with_psycopg.py`.

**Cost.** Capitals now need quotes there, and an unknown name is an error, as in PostgreSQL.
