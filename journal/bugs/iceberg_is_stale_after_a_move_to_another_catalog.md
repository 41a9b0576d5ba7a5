# An Iceberg table that was moved from Hadoop's catalog to another goes on showing its old rows

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** The new catalog numbered its commits from 0, beside `v3.metadata.json`. Queries read `v3`, and
`stale` was false.

**Cause.** The two schemes of numbers were compared as one.

**Fix.** The table's folder is refused at each read once it has a catalog's files. A guess reads the highest of each
scheme, and takes the later if it may stem from the other. A later file with a lower number, as after a table is set
back, refuses it.

**Test.** `test_current_metadata.py` in `crates/whatif/tests/clients/lakes`:
`test_a_folder_of_renamed_metadata_is_read_until_another_catalog_writes_there`.

**Cost.** Up to two more files are read for each statement, and `version-hint.text`.
