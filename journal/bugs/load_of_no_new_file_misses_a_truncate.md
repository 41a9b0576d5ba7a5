# A load with `NEW_FILES` that found nothing did not conflict with a `TRUNCATE`

State: mended
Class: wrong
Found by: a tester (a model), as a lead from the code

**How it showed.** Its transaction also inserted a row. Both committed, and the table had that row without the files' rows, as in neither order.

**Cause.** Only a load that added rows noted that it had relied on the record of files.

**Fix.** The commit notes it for each table that the transaction has searched for and writes to. One that writes nothing to the table counts as coming before the `TRUNCATE`.

**Test.** `overlaps::a_write_beside_a_load_that_finds_no_new_file_conflicts_with_a_truncate`.

**Cost.** The second of the two gets `40001`, as the manual says.
