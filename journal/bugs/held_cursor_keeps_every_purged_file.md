# A held cursor on a `COMPARE` or a `SWEEP` keeps the purged rows of every table on the disks

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** A user without any grant kept an erased row there for as long as her idle session lasted.

**Cause.** Such a statement asks its scenarios as its rows are read, and so keeps its transaction's snapshot of all names.

**Fix.** For a held cursor it computes all its rows when it is declared, as PostgreSQL does at the commit.

**Test.** `a_held_cursor_on_a_comparison_keeps_no_purged_row_on_the_disk` in `whatif/tests/it/revocations.rs`.

**Cost.** Those rows must fit the memory for results, and their errors come at `DECLARE`.
