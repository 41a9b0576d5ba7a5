# A what-if's count or sum over no matching rows gave no row at all

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `SELECT count(*) FROM sold WHERE region = 'W'` under an `INSERT` returned nothing, and `NOT IN` over
it lost all rows.

**Cause.** The term executor needs a frame from each operator. An aggregate or a window over several empty frames
yielded none.

**Fix.** `Run::frames` yields an empty frame for any operator that has yielded nothing.

**Test.** `crates/whatif/tests/golden/total_over_no_groups.slt`.

**Cost.** None.
