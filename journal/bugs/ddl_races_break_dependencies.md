# Two overlapping DDL statements leave a view that reads the wrong relation, or a table without a schema

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Both committed.

**Cause.** What a statement only depended on was no part of its commit.

**Fix.** `tables/src/dependencies.rs` checks both ends again at the commit, and keeps the names that it relies on. It
covers captures in schemas, and a scenario and a schema of one name.

**Test.** `of_two_overlapping_changes_that_would_break_a_dependency_the_second_fails` in
`session/tests/it/transactions.rs`.

**Cost.** One of the two gets `40001`, or is tried again if it stands alone.
