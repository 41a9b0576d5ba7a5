# After a lake's column is renamed and `REFRESH COLUMNS` is run, a capture's schedule stops for good

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** Each scheduled refresh gets `55000`, "has been renamed in its lake", and the capture keeps its old answer. Over an ordinary table it goes on.

**Cause.** `by_ids` in `capture/src/build/refresh.rs` gives the entry its captured names first. `Entry::unchanged_among` then compares those with the lake's.

**Fix.** It compares the lake's names of today with the lake's names that the table has recorded.

**Test.** `LaterColumns` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
