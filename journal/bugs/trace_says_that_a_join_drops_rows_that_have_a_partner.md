# `trace()` said that a join dropped rows that have a partner

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions

**How it showed.** A customer had moved from the North to the South, and a view had only the current row. The calls counted as the North's, and as dropped. No release had this.

**Cause.** [A dropped partner](trace_hides_rows_whose_partner_a_view_drops.md) counted even beside one that is kept. So it did for a filter in `ON`.

**Fix.** A row goes by its dropped partners only if it has no other.

**Test.** `golden/trace_finds_dropped_partners.slt`.

**Cost.** The right side of such a join is read twice more.
