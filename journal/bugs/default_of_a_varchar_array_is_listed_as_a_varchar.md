# The default of a varchar[] column is listed as `'{}'::character varying`, so a tool that copies the table makes a statement that fails

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** SQLAlchemy reflects `ARRAY(String)` with that default. A column that is made with it gets 42804. That of a text[] is right.

**Cause.** crates/pg_catalog/src/given/relations.rs names a default's type `character varying` for any column that is declared so, and drops the `[]`.

**Fix.** None yet.

**Test.** `bugs/open/wrong/default_of_a_varchar_array_is_listed_as_a_varchar.py`, which is expected to fail.
