# An older capture can miss an overflow, or the error of a subquery's column, beside a NULL

State: open
Class: wrong
Found by: a developer

**How it showed.** Version 0.2.2 captured `count(f * x * (z + 1))`, and in one row `x` is NULL and `z` is the largest `integer`. PostgreSQL gives `22003`. The capture gives the count of the other rows,
if its table is gone or `undeclared` is `refuse`. Otherwise it is rerun, and fails rightly.
One that counts a product with [a subquery's column that fails](null_hides_error_of_a_subquerys_column.md) misses that error until it is refreshed. That was shown by a tester, and is not in the script.

**Cause.** [That version's terms](null_operand_hides_another_operands_error.md) keep nothing of such a row, so they are the same whether `z` was 1 or the largest. No later version can tell the two apart.

**Fix.** To refuse all such captures [was built](older_records_keep_their_mistakes.md), and [taken back](everyday_older_capture_is_lost_with_its_tables.md): it made right answers unreadable for good.
Under `refuse` with the tables still there it could be refused, at the price of refusing everyday captures until they are refreshed. That was not built, nor was a mark for the subquery's column.

**Test.** `bugs/open/wrong/older_capture_skips_an_overflow.py`.

**Cost.** None.
