# A scenario with a table's former name still gave the baseline after a drop, and in a subquery

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A scenario doubled `fees`, which was then renamed and captured anew. The capture gave 30 under it, and 15 once the table was dropped, against P13.
And a later statement of the scenario, whose subquery read the table by its new name, saw it unchanged.

**Cause.** Only the table knew its former names. And only the names in the `SELECT` were checked for them.

**Fix.** A capture keeps the former names of its tables (`PinnedTable`). What a scenario's subqueries read is checked too, and gets `42P01` with the new name (`capture/src/ask/question.rs`).

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** An optional field in a capture's record.
