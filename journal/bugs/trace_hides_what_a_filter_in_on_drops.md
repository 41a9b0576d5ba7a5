# `trace()` hid what a filter in `ON` dropped

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Two of the North's three calls were lost to `ON … AND cu.status = 'active'`. It said that one came and none was dropped.

**Cause.** Which rows are wanted was decided by the whole `ON`, so a row that failed it had no region.

**Fix.** For an inner join it is decided by the conjuncts that link both sides, and a row that fails another counts as dropped. An `ON` is
taken whole [only if it fails otherwise](trace_hides_rows_whose_partner_a_view_drops.md).

**Test.** `golden/trace_finds_lost_rows.slt`.

**Cost.** None.
