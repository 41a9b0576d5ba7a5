# After a catalog's table is set back to earlier metadata and altered anew, a node answers by the columns of the commit that was given up

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A column `discount` is added with the default 50 by mistake. The table is registered again at its former metadata, and the column is added
with 5, under the same schema id. The catalog names that file. A node that had read the mistake still sums 100, also after REFRESH COLUMNS; after a restart, 10.

**Cause.** crates/lake/src/formats/iceberg/mod.rs, `identity`, is only the uuid and two ids, and crates/lake/src/lakes.rs, `read_in`, reuses a reading of the
same identity.

**Fix.** A snapshot is known by its manifest list's path and the content of its schema.

**Test.** `bugs/mended/iceberg_answers_by_metadata_that_was_given_up.py`.

**Cost.** A capture of an Iceberg table is `stale` once after the upgrade, since it recorded the former fingerprint. To keep both fingerprints was rejected: the
capture of a table that was set back would have stayed current.
