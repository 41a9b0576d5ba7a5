# A transactional Hive table that had only been inserted into gave each row twice

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** After a minor compaction, the new folder and those that it replaces were all read.

**Cause.** Only `base_…` and `delete_delta_…` were taken for signs of such a table.

**Fix.** So is `delta_…`.

**Test.** `load_folders::a_pattern_is_refused_only_if_it_names_a_lake_tables_files`.

**Cost.** Such a table is refused before any compaction too, as the manual always said.
