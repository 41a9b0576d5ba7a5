# An Iceberg table goes on showing its old rows after `write.metadata.path` is set

State: mended
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** New metadata went to another folder of the table, and was never seen.

**Cause.** Only `metadata` was listed. The commit that sets the property is itself written to the new folder.

**Fix.** Such a table's folder is refused by default, since a catalog wrote it. A guess, and a folder of Hadoop's, are
refused if the metadata names another folder, or if one of the table's other folders has later metadata of the same
table. A move out of the table's folder that leaves no sign cannot be seen without the catalog.

**Test.** `test_current_metadata.py` in `crates/whatif/tests/clients/lakes`:
`test_metadata_that_goes_on_in_another_folder_is_not_passed_over`.

**Cost.** Two more listings for each statement, and one for each further folder of the table that is neither its data
nor a partition, up to 32.
