# After a catalog's table is set back to earlier metadata and altered anew, a node answers by the columns of the commit that was given up

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A column `discount` is added with the default 50 by mistake. The table is registered again at its former metadata, and the column is added
with 5, under the same schema id. The catalog names that file. A node that had read the mistake still sums 100, also after REFRESH COLUMNS; after a restart, 10.

**Cause.** crates/lake/src/formats/iceberg/mod.rs, `identity`, is only the uuid and two ids, and crates/lake/src/lakes.rs, `read_in`, reuses a reading of the
same identity.

**Fix.** None yet.

**Test.** `bugs/open/wrong/iceberg_answers_by_metadata_that_was_given_up.py`, which is expected to fail.
