# The default of a varchar[] column is listed as `'{}'::character varying`, so a tool that copies the table makes a statement that fails

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** SQLAlchemy reflects `ARRAY(String)` with that default. A column that is made with it gets 42804. That of a text[] is right.

**Cause.** The listing named `character varying` for any column with a length.

**Fix.** An array is listed as `character varying[]`.

**Test.** `pg_catalog::a_default_is_listed_in_a_form_that_makes_the_same_column`.

**Cost.** None.
