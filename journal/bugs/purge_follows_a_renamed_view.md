# PURGE turned a capture to the view that had taken a name

State: mended
Class: wrong
Found by: a tester of the operator's tasks

**How it showed.** `revenue` was captured over the view `billed`, of `calls`. That view was renamed, and one of `test_calls` took its name. `PURGE TABLE calls` succeeded, and `revenue` gave the test's rows from then on.

**Cause.** `PURGE` wrote out the views of today, and [checked only tables and columns](purge_turns_a_capture_to_another_table.md).

**Fix.** While a capture's tables have the names and columns that they had, `PURGE` takes its query with the views as they were captured (`capture/src/build/refresh.rs`).
Otherwise that text no longer fits, and it reads today's views, which follow such changes. It gets `WI004` if those no longer read one of the capture's tables, or have other queries than the capture has noted (`Origin::views`).
The first fix lacked that last test, so after `ADD COLUMN` a purge still followed a view that was replaced. And it went by the columns' names alone, so it read a retyped column through the view's old text.

**Test.** `a_purge_turns_no_capture_to_another_view` in `crates/session/tests/it/versions.rs`.

**Cost.** A view that was replaced reaches a capture only by `REFRESH CAPTURE`. An optional field in a capture's entry holds the views' queries. An earlier version noted none, so its capture over views gets `WI004` once a table of it is altered, until it is refreshed.
