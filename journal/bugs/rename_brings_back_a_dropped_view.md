# A transaction that renames a view commits though the view has been dropped meanwhile, and so brings it back with its grants

State: open
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** One session renames a view in a transaction. Another revokes a right on it and drops it. The `COMMIT` succeeds, and the view is back with that right. A table gets `40001`.

**Cause.** `Merge::claim` in `tables/src/commit.rs` takes every removal of a view's name for a drop, and two drops do not conflict.

**Fix.** None yet. A rename must conflict with any change to its view.

**Way round.** Rename a view in a statement of its own.

**Test.** `bugs/open/wrong/rename_brings_back_a_dropped_view.py`.

**Cost.** None.
