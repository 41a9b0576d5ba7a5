# A partition's value was lost above a subfolder

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** Rows under `month=4/HIVE_UNION_SUBDIR_1/` had no month.

**Cause.** The search for values stopped at the first folder without `=`.

**Fix.** It goes through the whole path.

**Test.** `load_folders::a_folder_gives_its_value_at_any_depth_and_an_error_has_the_whole_path`.
