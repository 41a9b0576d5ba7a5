# `trace()` joined all the snapshots that a view filters out

State: mended
Class: faults
Found by: a tester (a model) of the fixes to questions

**How it showed.** A view joins one day of two tables with 1,000 daily snapshots. A trace of one group took 19 s, and 0.09 s before. No release had this.

**Cause.** [Without their filters](trace_hides_rows_whose_partner_a_view_drops.md), each day of one met each day of the other.

**Fix.** Each side is first reduced to the distinct values that are needed of it.

**Test.** `golden/trace_finds_dropped_partners.slt` has the counts of such a view, whose sides would make 10¹⁰ pairs.

**Cost.** If the condition reads a value of each side that differs from day to day, those still multiply.
