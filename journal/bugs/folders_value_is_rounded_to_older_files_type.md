# A folder's value was rounded, if other files stored its column in a narrower type

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** Beside a stored `rate` of one place, the folder `rate=0.25` gave 0.3.

**Cause.** The column's type came from the files alone.

**Fix.** An external table widens it. A load with `INFER` [refuses the value](inferred_type_changes_a_later_files_values.md), by the same test.

**Test.** `test_a_folder_keeps_its_value_beside_files_that_store_a_narrower_one` in `clients/lakes/test_names_and_types.py`.

**Cost.** None.
