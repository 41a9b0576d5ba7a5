# `COPY` with `NEW_FILES` loads a file twice if its folder also has a link to it

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** With `latest` pointing to `2026-03`, one load of the folder added the rows twice.

**Cause.** Each file was compared with those of earlier loads, and not with the others of its own.

**Fix.** Of the paths that lead to one file, its own is kept, or else the first. A notice counts the others.

**Test.** `load_folders::a_file_that_links_lead_to_is_new_only_once`.

**Cost.** None.
