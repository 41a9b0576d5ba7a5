# After a lake's column is renamed and `REFRESH COLUMNS` is run, a capture's schedule stops for good

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** Each scheduled refresh gets `55000`, "has been renamed in its lake", and the capture keeps its old answer. Over an ordinary table it goes on.

**Cause.** `by_ids` in `capture/src/build/refresh.rs` gives the entry its captured names first. `Entry::unchanged_among` then compares those with the lake's.

**Fix.** None yet. Compare by the lake's own ids.

**Way round.** Replace the capture, with the new name in its query.

**Test.** `bugs/open/refused/lake_capture_does_not_follow_a_renamed_column.py`.

**Cost.** None.
