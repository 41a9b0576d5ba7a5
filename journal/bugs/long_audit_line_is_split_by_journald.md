# The audit line of a statement with many relations is longer than journald takes

State: mended
Class: security
Found by: a tester (a model) of access, as a lead

**How it showed.** That of a `BACKUP` took 499 kB for 1,700 names. journald cuts a line at 48 KiB, and no piece is JSON.

**Cause.** All names were in one line.

**Fix.** Past 16 KiB they go on in lines of their own.

**Test.** `operations::a_statement_with_many_relations_has_lines_that_journald_leaves_whole`.

**Cost.** A search for a relation has to look at `names` too.
