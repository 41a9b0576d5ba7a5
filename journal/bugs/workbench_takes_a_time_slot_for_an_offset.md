# The workbench stored the slot `10:00-11:00` as the instant 21:00

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** Two slots became one group.

**Cause.** The page proposes types by patterns of its own, which lacked the rule of `INFER`.

**Fix.** They have it. The page and the server still guess apart, since `INFER` takes no upload.

**Test.** `test_a_csv_file_is_loaded_as_a_spreadsheet_shows_it` in `clients/workbench.py`.

**Cost.** None.
