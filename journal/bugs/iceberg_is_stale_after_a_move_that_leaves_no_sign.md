# An Iceberg folder shows old rows after its catalog has moved the metadata without a sign

State: inherent
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** A table that is attached by its folder, or by a guess, goes on showing its old rows if a catalog takes it over and writes every later commit elsewhere.

**Cause.** No catalog is asked, and the folder is byte for byte that of a table which has not changed.

**Fix.** None is possible from the files. [The manual](../../docs/lakes.md) now requires that a table which a catalog manages is attached by the metadata file
that the catalog names. One that is attached by its folder all the same still shows old rows after such a move. [Every sign of a move](iceberg_is_stale_after_its_metadata_path_is_set.md) is refused.

**Test.** `bugs/long/wrong/iceberg_folder_shows_old_rows_after_a_move.py`, which is expected to fail.

**Cost.** Such a table takes `SET LOCATION` after each commit that is to be seen.
