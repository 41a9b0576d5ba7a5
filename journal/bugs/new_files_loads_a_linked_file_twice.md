# `COPY` with `NEW_FILES` loads a file twice if its folder also has a link to it, such as `latest`

State: open
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** `exports/latest` is a link to `exports/2026-03`. One load of `exports/` added that month's rows twice, with no notice.

**Cause.** `Files::choose` in `load/src/files/repeats.rs` holds a file against earlier loads, but not against those that this load has chosen.

**Fix.** None yet. Hold it against both.

**Way round.** Use a pattern that leaves the link out.

**Test.** `bugs/open/wrong/new_files_loads_a_linked_file_twice.py`.

**Cost.** None.
