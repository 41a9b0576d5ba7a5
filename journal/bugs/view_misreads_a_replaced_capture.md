# A view read other columns once its capture had been replaced

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A view had `SELECT * FROM sums UNION ALL SELECT * FROM spring.sums`. After `CREATE OR REPLACE CAPTURE` with the columns in another order,
the second branch had cost and revenue the other way round. And where the capture had lost a column, a view inside a subquery took one of that name
from the query around it.

**Cause.** A view recorded the columns only of names that are stored, which `spring.sums` is not. And it brought columns back by their bare names.

**Fix.** It records the columns of a capture under a named scenario too, and qualifies the names that it brings back (`tables/src/views.rs`).
What stands in a string, as in `what_if('sums', …)`, is still read anew each time, as docs/sql.md says.

**Test.** `crates/whatif/tests/golden/view_over_a_replaced_capture.slt`.

**Cost.** An optional field in a view's record. A view that an earlier version made lacks it until it is made again.
