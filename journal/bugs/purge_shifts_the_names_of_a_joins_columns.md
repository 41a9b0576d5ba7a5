# After `ADD COLUMN`, a purge has a capture sum another column, if its query names a join's columns by their places

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `sum(minutes)` over `(calls JOIN plans …) AS j (i, p, q, minutes)` gave 2 for 10, once `calls` had gained a column and was purged. The capture was not stale.

**Cause.** A list of names counted as taking a table's columns only on that table's own alias, and not on the alias of a join around it.

**Fix.** In [the binder's report](../seals.md#the-report), an alias's list takes all tables beneath it whole. A capture that an earlier purge has shifted is mended by `CREATE OR REPLACE` with the list of today.

**Test.** `a_purge_keeps_a_captures_rows_unless_a_column_that_it_needs_is_gone` and `a_schedule_gives_a_capture_no_later_column` in `whatif/tests/it/definitions.rs`.

**Cost.** None.
