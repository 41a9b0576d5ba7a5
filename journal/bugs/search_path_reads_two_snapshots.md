# With a search path, a `SELECT` finds its names in one snapshot and reads them in the next

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Readers saw a state that never was.

**Cause.** The path has to be made before the snapshot is taken, and nothing compared the two.

**Fix.** If the snapshot turns out to have other names, the statement is resolved again in it.

**Test.** `a_bare_name_finds_its_schema_in_the_snapshot_that_it_is_read_from` in `session/tests/it/transactions.rs`.

**Cost.** None.
