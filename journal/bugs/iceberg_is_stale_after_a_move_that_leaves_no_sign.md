# An Iceberg folder shows old rows after its catalog has moved the metadata without a sign

State: open
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** A table that is attached by its folder, or by a guess, goes on showing its old rows if a catalog takes it over and writes every later commit elsewhere.

**Cause.** No catalog is asked, and the folder is byte for byte that of a table which has not changed.

**Fix.** None is possible from the files. [Every sign of a move](iceberg_is_stale_after_its_metadata_path_is_set.md) is refused. A `LOCATION` that names a metadata file says which snapshot it means.

**Test.** None, since the two folders cannot be told apart.

**Cost.** None.
