# An analyst whose `SELECT` was revoked reads the table, if it is dropped while a lone statement of hers runs

State: mended
Class: security
Found by: a tester (a model) of commits and rights

**How it showed.** She put a slow question in `FROM` beside `sources()` on her own capture, and got the rows once a reload had dropped the table.

**Cause.** The fix for [revoked_owner_reads_a_dropped_table.md](revoked_owner_reads_a_dropped_table.md) took only a block's snapshot for old.

**Fix.** It holds for every statement.

**Test.** `a_table_that_is_dropped_during_a_statement_is_not_for_the_owner_of_its_capture` in `session/tests/it/overlaps.rs`.

**Cost.** One more look-up for an analyst's rerun.
