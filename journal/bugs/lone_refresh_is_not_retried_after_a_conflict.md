# Of two `REFRESH CAPTURE`s that overlap, one gets `40001` and is not tried again

State: mended
Class: refused
Found by: a tester (a model) of the promises

**How it showed.** Two loaders refreshed one capture at once, and one failed after all its work.

**Cause.** The session tried no statement on captures again. A second mechanism did so only for a capture with a schedule.

**Fix.** The session tries them again like any other, five times at most. The second mechanism is gone.

**Test.** `a_refresh_conflicts_only_with_a_change_of_content` in `session/tests/it/overlaps.rs`.

**Cost.** The work is done again, and the lost attempt is listed as failed.
