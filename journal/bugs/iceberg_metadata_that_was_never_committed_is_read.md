# Iceberg metadata that a writer wrote and failed to commit is read as the table

State: mended
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** An append wrote its metadata, its commit failed on a locked catalog, and queries counted its rows.

**Cause.** The file with the highest number was taken for the current one. Catalogs write that file before they commit
it.

**Fix.** A table's folder is read only if all its numbered metadata is `vN.metadata.json`, whose name is its commit.
Otherwise the error gives both ways on: name the file, or ask for the guess by `…/metadata/*.metadata.json`. `ALTER
TABLE … SET LOCATION` changes a table that exists. See [the design](../iceberg-current-metadata.md).

**Test.** `test_current_metadata.py` in `crates/whatif/tests/clients/lakes`:
`test_a_folder_whose_commits_only_a_catalog_knows_is_refused_with_both_ways_on`, and a seeded test of histories against
PyIceberg's catalog.

**Cost.** Most existing Iceberg tables are refused, and their schedules stop, until an administrator sets their
location. A guess can still read what was not committed, and says so in each statement.
