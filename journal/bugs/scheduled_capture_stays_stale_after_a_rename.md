# A scheduled capture stayed stale after its table was renamed

State: mended
Class: wrong
Found by: a tester (a model) of changing data

**How it showed.** The schedule followed the rename, and `whatif.captures` said `stale` for ever.

**Cause.** `is_stale` looked each table up by its captured name, and the schedule by its id.

**Fix.** It goes by the id, unless another table has the name, which `REFRESH CAPTURE` would read. A first fix went by the id alone under a schedule, and so hid a swap.

**Test.** `versions::a_rename_makes_a_capture_stale_only_if_its_refresh_would_find_another_table`.

**Cost.** A rename alone no longer makes any capture stale.
