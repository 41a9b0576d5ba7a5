# An older capture can miss an overflow, or the error of a subquery's column, beside a NULL

State: mended
Class: wrong
Found by: a developer

**How it showed.** Version 0.2.2 captured `count(f * x * (z + 1))`, and in one row `x` is NULL and `z` is the largest `integer`. PostgreSQL gives `22003`. The capture gives the count of the other rows,
if its table is gone or `undeclared` is `refuse`. Otherwise it is rerun, and fails rightly.
One that counts a product with [a subquery's column that fails](null_hides_error_of_a_subquerys_column.md) misses that error until it is refreshed. That was shown by a tester, and is not in the script.

**Cause.** [That version's terms](null_operand_hides_another_operands_error.md) keep nothing of such a row, so they are the same whether `z` was 1 or the largest. No later version can tell the two apart.

**Fix.** The migration marks such a capture, which is then rerun or refused, also under `refuse`. To refuse them [was tried before](everyday_older_capture_is_lost_with_its_tables.md), and made right
answers unreadable for good. Now its owner can lift the refusal, with `ALTER CAPTURE name ACCEPT`.

**Test.** `older-sums.slt` and `hidden-errors.slt` in `crates/whatif/tests/formats`.

**Cost.** Everyday sums of 0.2.2 have the mark too. Without their tables they need that statement once.
